# A session that took a too-late event was blamed on its assigner

Status: fixed in 0.6.0.

**Found by** a model, reading the output of `explain`. The cause was `wrong-window`, and "Expected: no row" stood beside an
expected row.

**Cause.** A too-late event gives a session other bounds, so the finding is of a window that does not exist.

**Fix.** If that window holds a too-late event, the cause is `late-admitted`. The story expects no row of a window that does not
exist.

**Test.** `UnshownCausesTest.aSessionWithATooLateEventHasAdmittedIt`.

**Cost.** None.

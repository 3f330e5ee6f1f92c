# A replacement that was given up removes a member later

Status: fixed.

**Found by** a model, testing the cluster and the operator's tools. An operator gave up `replace b d`, removed `d`, and later added a new `d`. The leader then removed `b`.

**Cause.** The leader goes on after its caller has hung up, and waited for 25 minutes for any node of that name to be ready.

**Fix.** The wait ends once that name has been removed, or the leader's term is over. Removals are counted: a look at the members would miss a removal and an addition between two looks.

Letting the command send the removal would tie it to the operator's process, but callers of the HTTP API would keep the bug.

**Cost.** After an election the command asks the new leader again.

**Test.** `ReplacementTest.oneThatWasGivenUpRemovesNobodyWhenThatNameIsAddedLater`.

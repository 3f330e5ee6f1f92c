# A retry of an old commit cancelled the gate of a newer one

Status: fixed.

Found by a model, testing the gate. CI ran a superseded job again, and the branch's newest gate exited with 2.

**Cause.** The cluster knew only the order of submits.

**Fix.** A revision keeps the place of its first submit to a branch, and cancels only those before it. The place is a row of its own, since a submit that an existing run answers makes no run.

**Cost.** After a branch is reset to an old commit, the newer one's run goes on to its end. Commits from before cluster version 0.8 have no place yet.

**Test.** `GateHistoriesTest`.

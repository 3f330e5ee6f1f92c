# A run that stopped early never counted the rest of its reused verdicts

Status: fixed in 0.6.0.

Found by a model, testing the cluster's core. A run with `failFast` said 561 failed for good, and listed 1,998.

**Cause.** [Counting in slices](resubmit-of-failed-commit-stalls.md) was only for runs that went on.

**Fix.** A run fails fast only once it has counted. One that is cancelled or superseded meanwhile stays among the active runs' rows, and any leader finishes its counting.

**Test.** `RepeatedSubmitTest.aRunThatStopsEarlyCountsAllThatItReusesEvenUnderANewLeader`.

**Cost.** `count-1` is applied otherwise than before, but no release has written one.

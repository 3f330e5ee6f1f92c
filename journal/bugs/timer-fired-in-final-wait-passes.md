# A timer that fired only after the last record counted as tested

Status: fixed in 0.6.0.

**Found.** By a model, testing the clients. A harmful timer of 110 minutes fired in the final wait, and no trial mentioned it.

**Cause.** Only timers that were left at the final watermark were reported, and the wait had fired them all.

**Fix.** An operator is reported if a timer of its fired or was left. It counts as tested only if one fired before the input began to end.

**Test.** `JobClocksIT.aTimerThatFiresOnlyAfterTheLastRecordIsNotTested`.

**What else.** A firing just before the end counts, though few records follow it.

**Cost.** None.

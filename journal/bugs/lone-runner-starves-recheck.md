# On a worker of one runner, a small run's recheck waited for the long runs

Status: fixed in 0.6.0.

Found by a model, testing the core. Six trials had passed in a second, and their run stayed open through thousands of another's.

**Cause.** A lone slot must change its runner to recheck its own work, so it did that last. The leader tops its backlog up before it is empty, so nothing was ever last.

**Fix.** Only trials of the same commit go ahead of such a recheck, and 500 at most.

**Test.** `HeldTrialsTest.aBacklogThatNeverEndsDoesNotPutThatOffForEver`.

**Cost.** A worker of one runner starts a new one more often.

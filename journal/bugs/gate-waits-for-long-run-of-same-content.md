# A gate waited for a long run of the same content

Status: fixed.

Found by a model, testing the gate. An unchanged pipeline's gate had all its verdicts from a nightly run, and needed one recheck. It stood at place 1 until the nightly run ended.

**Cause.** A run with only rechecks left may add one to a full backlog, unless the worker already holds a trial of that commit. Every worker held the nightly run's.

**Fix.** Only trials that this run needs count.

**Test.** `FairShareTest.aGateThatNeedsOnlyARecheckDoesNotWaitForALongRunOfItsCommit`. The gate had not ended after ten simulated minutes, and now must within ten seconds.

# A backfill that swallowed the failure of its last commit passed

Status: fixed in 0.6.0.

**Found.** By a model, trying suspected bugs. It passed even with a refusal pinned at the end of the input.

**Cause.** There were two. The simulated driver repeated a refused commit after the end. And a fault at the end of the input struck only after
`finish()` had run.

**Fix.** The driver repeats nothing, since [checkpoints now go on](last-commit-refused.md). In a bounded job, a refusal or a lost reply at the end
may strike just before `finish()`.

**Test.** `GentleEndIT.aBackfillMustNotSwallowTheFailureOfItsLastCommit`.

**What else.** I first removed only the retry, as the find proposed, and the job still passed. Since a refusal also closes the connection, the finder's job
now heals itself: the final checkpoint commits on the closed connection, throws, and the job restarts. That is reasoned for a cluster, and was not run on one. So the test, and an adapted
copy of the repro, commit only if they have written rows.

**Cost.** None.

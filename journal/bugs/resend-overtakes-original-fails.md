# A job fails for keeping the resend that came first

Status: fixed.

**Found by** a model, testing the oracle. A wider map dealt records out in turn, so a resend could reach the deduplication before its original. Exactly one counted, and nearly every trial failed.

**Cause.** The workload marks the later copy in the log as the duplicate, whichever the job keeps.

**Fix.** `FirstCopies` notes each resend that gets to a stage or an output before its equal original. If anything was found, the trial is executed again, and the oracle sees those pairs with their marks swapped.
That serves `window`, `stages` and a model alike. A job that keeps both copies still has one too many.

**Dropped.** Giving both copies one lineage needs no second execution, but then a job that drops repeats inside its stage shows an event that arrives twice. Swapping on arrival comes too late if a checkpoint has already covered the read.

**Cost.** One more execution for such a trial.

**Test.** `OtherHabitsIT.aResendMayOvertakeItsOriginal`.

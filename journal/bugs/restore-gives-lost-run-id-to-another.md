# After a restore, a lost run's id is given to another

Status: fixed.

**Found by** a model, testing the operator's tools. A run failed after the last backup. The restored cluster gave its id to a smaller run that passed, so a waiting `status --run` exited with 0.

**Cause.** An id was the run's number and six digits of its commit. A restore sets the numbers back, and all labels of one content share a commit.

**Fix.** From cluster version 0.8 the six digits are a digest of the request: its label, its id and the time at which it was accepted. They are stored with the run, so earlier runs keep their ids.

**Options that lost.** Skipping numbers at a restore needs a guess at how many were lost, and fails if one backup is restored twice. The label alone does not tell two sizes apart.

**Cost.** An id no longer shows its commit. Two runs of one number still meet by a chance of one in 16 million.

**Test.** `RestoreTest.theIdOfARunThatWasLostWithItsClusterNamesNoLaterRun` restores one backup three times.

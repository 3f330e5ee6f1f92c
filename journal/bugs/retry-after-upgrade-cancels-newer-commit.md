# After an upgrade, a retry of an older commit cancelled a newer one's gate

Status: fixed.

Found by a model, testing the cluster and the operator's tools. A commit was gated on 0.7.0, and retried on 0.8.0 after the next one had begun.

**Cause.** A commit's place on its branch is noted at its first submit, and 0.7.0 noted none. So the retry took the newest place.

**Fix.** With no note, the place is that of the commit's first run that named the branch. That needs no migration.

**Test.** `RevisionsTest.aCommitFromBeforeTheUpgradeKeepsItsPlaceOnTheBranch`.

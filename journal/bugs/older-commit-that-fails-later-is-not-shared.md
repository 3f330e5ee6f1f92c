# A commit of 0.6.0 that first failed after the upgrade passed under a new label

Status: fixed.

Found by a model, testing the cluster and the operator's tools. A broken job passed a lucky seed on 0.6.0. More seeds failed after the upgrade, and the same jar then passed under another label.

**Cause.** The upgrade lists under their content only the older commits that have failed or still run.

**Fix.** Any commit is listed when a run of it starts.

**Test.** `RevisionsTest.anUnsharedCommitThatFailsAfterTheUpgradeFailsItsContent`.

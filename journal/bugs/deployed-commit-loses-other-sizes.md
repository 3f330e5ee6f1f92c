# A deployed revision loses its other sizes

Status: fixed.

**Found by** a model, testing the operator's tools. Of `3f2a@pr` and `3f2a@weekly`, only the first outlasted the retention.

**Cause.** A mark stores one label, and only that label's content was spared.

**Fix.** `Deployments.commitsOf` gives every size of the marked revision. All are spared, and all are renewed when the next mark replaces them, so that a rollback finds them.

**Cost.** None.

**Test.** `DeploymentsTest.everySizeOfADeployedRevisionIsKeptAndThenOutlastsItsSuccessorsMark`.

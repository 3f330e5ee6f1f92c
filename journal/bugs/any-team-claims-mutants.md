# Any team can take the name of a pipeline's mutants

Status: fixed.

Found by a model, testing the cluster of 0.7.0. The pipeline's owner would then be refused `strength` on the cluster.

**Cause.** `NAME-mutants` went to whoever submitted it first, as any new pipeline does.

**Fix.** It goes to the owner of `NAME`, if that exists.

**Test.** `RevisionsTest.noOtherTeamTakesTheNameOfAPipelinesMutants`.

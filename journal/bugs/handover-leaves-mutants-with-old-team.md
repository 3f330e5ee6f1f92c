# A pipeline's mutants stayed with its old team

Status: fixed.

Found by a model, testing the cluster and the operator's tools. After a handover the new team could not run `strength --cluster`, and the old one still read the jars.

**Cause.** Mutants run under `NAME-mutants`, which has an owner of its own.

**Fix.** A handover takes that pipeline along, if it had the same owner.

**Test.** `RevisionsTest.aPipelinesMutantsChangeHandsWithIt`.

# Without `--commit`, an older build's second size cancelled a newer build

Status: fixed.

Found by a model, testing the fixes to the gate. That size also became the pipeline's latest.

**Cause.** [The first fix](unlabelled-sizes-supersede-each-other.md) only spared a build's other sizes. Each still took a new place on the branch.

**Fix.** `Labels.ofSizes` gives a commit's labels by its revision, or by its build if they are digests. Superseding and `/pipelines` both go by it.

**Test.** `RevisionsTest.anUnlabelledBuildsSecondSizeHasThePlaceOfItsFirst`.

# Without `--commit`, one size of a build cancelled another

Status: fixed.

Found by a model, testing the cluster and the operator's tools. With `--supersede main`, the gate at `--size pr` cancelled that at `--size wide`.

**Cause.** Each size then has the digest of its own content for a label, and superseding compared only labels.

**Fix.** An unlabelled submit spares the commits that test its build. Those are the sizes that differ in events and keys; another difference cannot be told from a new commit.

**Test.** `RevisionsTest.theSizesOfAnUnlabelledBuildAreOneCommit`.

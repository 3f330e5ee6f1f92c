# A deployment forgot a saved failure

Status: fixed.

Found by a model, testing the gate. A commit passed its short gate, was deployed, and failed at night. The next commit left the pipeline unchanged, and passed.

**Cause.** With `--upgrade-from-deployed`, the spec holds the previous release, or a sentence on why there is none. Both change with a deployment, and failures hung on the spec's digest.

**Fix.** [Failures belong to a build](../failures-belong-to-a-build.md). That page has the cost. It also mends the sibling, in which a small size passed a build that had failed at a large one.

**Test.** `GateHistoriesTest`.

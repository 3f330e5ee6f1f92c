# The deployed release ran at the new commit's parallelism

Status: fixed.

Found by a model, testing the gate. A window with no uid was chained to a step with two tasks. The next commit raised `pipeline.parallelism` from 2 to 3, which broke the chain and changed the window's id. The gate passed.

**Cause.** A stored release had six of the pipeline's settings, and took the others from the new commit. Both jars were planned with three tasks, so their ids agreed.

**Fix.** A release also keeps its parallelism, bindings, stubs, tables and `job`. They are stored only if they differ, so older specs mean what they did. `pipeline.previous` can name a parallelism too. Both releases use one simulated broker, so its bindings are those of both. The same case now fails 19 of 32 trials.

The Flink version was taken from the new commit in the same way. A trial hosts one Flink, so a gate between two stated versions is now refused.

**Cost.** A commit that changes only one of these settings now runs upgrade trials. One that changes `flink-version` is gated without the flag.

**Test.** `FormerTermsTest` draws 200 pairs of specs, and reads each release back from the stored form. `ChangedContractIT.theDeployedReleaseHasItsOwnParallelism`.

# Two of the guard's refusals gave advice that could not be followed

Status: fixed.

**Found by** a model, testing the fixes to the guard. One refusal said to pin a sink's id with `setUidHash`, which Flink rejects after `sinkTo`. With Flink's own way, `CustomSinkOperatorUidHashes`, the job was still refused.
The other said to give the window the guard's maximum parallelism, and refused 128 too.

**Cause.** `UnsureIds` read only the id that `setUidHash` sets. `Chains` compared 128 with the -1 that stands for Flink's default. No test had followed either piece of advice.

**Fix.** A sink counts as pinned once its writer and committers are, and the message names the call. It points to the metrics for the ids, since the web UI shows only that of a task's first operator.
A window may ask for the number that Flink would give the guard. That default depends on the parallelism, which may have changed since the savepoint, so the message says to give the savepoint's number to both.

**Cost.** A sink with steps after its committer must pin a global committer, even if it has none.

**Tests.** `ChainsTest.aSinkIsPinnedOnceItsWriterAndItsCommitterAre` and `theNextOperatorMayAskForTheGuardsDefaultMaximumParallelism`.

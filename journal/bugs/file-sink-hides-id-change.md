# With a file sink, an upgrade that Flink cannot restore passed

Status: fixed in 0.6.0.

Found by a model, testing the connectors. A release unchained its `FileSink`, which changes the generated id of a window with no uid. Flink refused the savepoint.

**Cause.** A trial always unchains such a sink, so that it is not told of the end of input. It did so before Flink made the ids, so they were the same in both releases.

**Fix.** The ids are taken from the graph as the job made it, and Flink's generator is handed those (`JobGraphs`). Giving each operator its id as a uid would have been simpler, but then a job's own `setUidHash` would no longer match.

**Test.** `FileSinkUpgradeIT`. The first test of this fix passed without it, as we saw only when we took the fix out: it used a sink of the job's own, which no trial unchains. This one fails without the fix.

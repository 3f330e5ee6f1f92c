# With sessions, a fixed job id or at-least-once checkpoints, the guard dropped a deployment's old events

Status: fixed.

**Found by** a model, testing the fixes to the guard and the sinks. A deployment read 50 events behind the restored watermark. Plain Flink counted them. The guarded job dropped all, and ran on.

**Cause.** The guard doubted its watermark only under another job id, after an aligned snapshot, and before windows that do not merge.

**Fix.** It doubts the watermark of every deployment, which it knows by a number that it draws as the job is built. It [restarts without it](../guard-gives-its-watermark-up.md) if the records refute it. That page has the options and the cost.

**Test.** `SideBySideIT.aDeploymentThatReadsOldEventsCountsThem`, for five kinds of job on a MiniCluster. The script expected a stop in its control; the test asks for more, that each event is counted.

# The guard took away a window's maximum parallelism

Status: fixed.

**Found by** a model, testing the connectors on a MiniCluster. A window with `setMaxParallelism(720)` ran with 128 key groups behind a guard that had not been given the same.

**Cause.** A task has the key groups of its first operator, which is the guard. Nothing compared the two.

**Fix.** The job is refused as it is built, as for another slot sharing group.

The guard could have taken the window's number, since Flink reads it after it has called the guard. We dropped that: the savepoints of such jobs have the guard's 128 groups, and Flink would refuse them only once the old job was stopped, without naming the guard.

**Cost.** Such a job needs an edit. The message has one for a new job, and one for a running job.

**Test.** `ChainsTest.theNextOperatorKeepsItsMaximumParallelismOrTheJobIsRefused`.

# A guarded job lost events in a rescale from an unaligned checkpoint

Status: fixed.

**Found by** trials, and then on a MiniCluster, for [watermarks in flight](watermarks-in-flight-not-replayed.md) and [an assigner's two backlogs](merged-backlogs-pass.md).

**Cause.** It is Flink's: both pages have runs in which a job with no guard loses them. The guard aligned only its own shuffle, so an earlier one could still hand it a watermark that had overtaken records.

**Fix.** The guard aligns each shuffle that the job asks for above it. That changes no id and no chain. With eight rescales in each small trial, a job with a `rebalance()` above its guard passes 48 of 48, and fails 10 with that shuffle left unaligned.

Flink makes a rebalance of its own where two operators differ in parallelism. That edge exists only in the stream graph, which no operator is shown, and we first took it for out of reach.
The guard now writes the same rebalance into the job, and aligns it. A job that evens the two out after it has added the guard is refused, since Flink would have chained them.

**Cost.** Backpressure anywhere above the guard delays checkpoints.

**Test.** `ChainsTest`, and `GuardedJobsIT` in trials.

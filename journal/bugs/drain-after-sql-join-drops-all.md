# Behind a SQL interval join, the guard dropped everything after a drain

Status: fixed in 0.6.0.

Found by a model, testing the guard on a MiniCluster and Kafka. A job that was resumed from a drained savepoint ran and checkpointed, and never counted an event again.

**Cause.** The guard knew the end of time only as exactly `Long.MAX_VALUE`. The join holds watermarks back by its bound, so the drain arrived as `MAX_VALUE - 10000`, and was saved as real progress.

**Fix.** The same as for [the fastest source's watermark](drain-saves-fastest-watermark.md): a draining savepoint holds no watermark. A savepoint of 0.5.0 that
already holds such a value [is not believed](upgrade-from-drained-copy-drops-all.md).

**Test.** `SideBySideIT.aDrainBehindAnOperatorThatDelaysWatermarksLosesNothing`, with a small operator in the join's place.

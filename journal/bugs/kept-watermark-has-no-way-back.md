# The guard kept a watermark that had run ahead, for good

Status: fixed in 0.6.0.

Found by a model, testing the guard on a MiniCluster and Kafka. Plain Flink recovers at its next restart from three things that the guarded job never recovered from:
a bounded source that ends while the live one is idle, one event with a wrong year, and a release that adds a topic and reads its history.

**Cause.** The guard restored any value, with no log line. It kept the end of time on purpose, [to pass a soak](../watermark-guard.md#then-it-forgot-too-much).

**Fix.** It restores a watermark only if two things bear it out, and otherwise logs why and behaves as plain Flink does.

- *The inputs are the same.* It saves the uids of the sources upstream, and the topics of Kafka's two sources. An input that is not among them voids the watermark.
- *The records were near it.* It saves the median time of its last 15 records, or the clock if it has had none. A watermark that is over 32 days past that ran ahead.

Records that are late only by the restored watermark are logged and counted in a metric, and the manual says how to reset the guard.

| Option | Why not |
|---|---|
| Restore only in a failover, and never from a savepoint | Every upgrade and rescale would reopen windows, which is what the guard is for |
| Hold records after a restore until the sources confirm the watermark | A new topic's history can come in one burst, with one watermark after it, and then looks exactly like a batch of too-late events. It also needs state for the held records |
| The clock alone | It says nothing in a backfill, and it voids the guard of every job that stamps local time east of Greenwich |
| A hash of the serialized source | Any new deserializer would void the watermark |

**Tests.** `SideBySideIT`: `aRestartMendsTheEndOfTimeThatAFinishedAndAnIdleSourceMade`, `aRestartMendsAWatermarkThatOneWrongYearMade`, `theHistoryOfANewSourceIsCounted`. `SavedWatermarkTest` and `InputsTest` hold the two rules.

**Cost.** One store to a ring of 15 for each record. Where the guard forgets, windows can reopen.

**Limits.** The bound is a judgement, and [a tighter one for live traffic was withdrawn](guard-forgets-far-ahead-fails-right-job.md). A stray time that is less than 32 days ahead is kept: the job had really reached it, and the guard logs what it makes late.
It cannot see offsets that were moved back under one uid, or a new topic that a pattern matches. The topics are read from private fields of the connector, and a source that has no such field is known by its uid alone.

**What it broke.** The soak that the old choice had been made for failed again, in 6 of 50 trials of `flink-risk`. The trial ended one reader of an endless source while the others were idle, which no endless source does.
So the simulator was mended, and not the guard: an endless reader of an input with idleness now ends only once all partitions are read. (Our first condition, that spare readers go idle, also held for a `FlinkKafkaConsumer` with no idleness, whose reader of an empty partition then held event time back for good.) A job with a source that really ends can still meet this, and then reopens windows after a restore, as plain Flink does.

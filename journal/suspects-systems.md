# Suspects about the outside systems

A model tried each. "Patched" means a scratch build with one line changed.

| Suspect | What was run | Result |
|---|---|---|
| A replaced task's late `initTransactions` is refused, where Kafka aborts its successor's transaction | A right exactly-once job, patched to let the call through: 400 seeds of the search, and 100 with six zombies each | All passed. In 7 of the 100 the trace changed, so the call was reached. The difference is real: `OutputFidelityIT` loses a row when an id is taken between a flush and its commit. But every `KafkaSink` is open to that, so it tells no right job from a wrong one. Left as the manual states it |
| Object stores act as HDFS | `FileSink` on a MiniCluster with `flink-s3-fs-hadoop` 1.20.1 and MinIO: 600 lines and three failures, with files that were resumed, rolled or compacted | Each line once, as in trials. A job's own `rename`, `create` and listing, where stores differ, are inconclusive already. No zombie, expired upload, GCS, Azure or OSS was tried |
| Every Iceberg catalog's swap is atomic | A Hadoop catalog on `s3://` with each kind of `lock-impl` | [A bug](bugs/in-memory-lock-lifts-iceberg-bar.md). No real Hive, Glue or REST catalog was run, so Hive without its locks is still taken on trust |
| MySQL was never compared | 25 scripts against MySQL 8.4 | [A bug](bugs/mysql-differs-from-real-one.md) |
| A window's JDBC upsert never buffers | The JDBC example and its five planted mistakes, patched to buffer always | The example passed 80 of 80. Four mistakes failed 12 of 12 each, and `unconditional-upsert` 19 of 80. No verdict depends on it, so it stays. Only the connector's own options are changed, so a job's own buffer runs as it is |
| "Try three times, then drop" passes on `StoreClient` | Such a sink, in six seeds with an outage | With commits it already failed in five. With appends, [a bug](bugs/store-append-never-fails.md) |
| `POOLING` misses the lingering transactions of a sink that is bound by name | One job, bound both ways | [A bug](bugs/pooling-misses-bound-sink.md) |
| The registry checks no compatibility | Two versions' schemas, registered with the simulated registry | [A bug](bugs/registry-checks-no-compatibility.md) |
| Lookups meet no outage | A lookup that retries for a minute and then drops | [A bug](bugs/lookups-meet-no-outage.md) |
| A lookup that a Kafka callback answers fails | Such a job, 8 seeds | [A bug](bugs/lookup-answered-by-callback-times-out.md) |
| A swallowed send is found less often | 200 seeds on 0.5.0 and on this release | [A bug](bugs/swallowed-send-found-half-as-often.md) |
| The duplicate of Iceberg 1.11's `FlinkSink` is ours | 300 seeds, with and without `fenced-store`; the same fault on a MiniCluster, in `RealBugsIT` | Iceberg's. 36 seeds failed. In the 34 whose faults we listed, each had a commit that landed after its task's death. With the fence none failed. 0.5.0 fails the same three of the first 100. The real table had 113 rows too many |
| The XA sink of the JDBC connector 3.2.0 is wrongly `lost` | 128 seeds | The connector's, by its source: a task rolls back the transactions of every subtask above the new parallelism. All four failures follow a scale-down before a commit, and pass with that rollback turned off. Not run on a cluster |
| `FileSink` wrongly crash-loops after a rewind | Nothing | Flink's manual says that it refuses to resume a file that a later checkpoint has committed. The tester's failures were not read |

## The real connectors' bugs, run again

`RealBugsIT` is off in CI, and had rotted in two ways. Its JDBC case found no driver once a trial had run in the same JVM. And Iceberg 1.6.1 showed no duplicate on a busy machine:
its source emitted rows only when a checkpoint completed, so two checkpoints in a row had rows only if a burst happened to straddle a barrier. Now rows flow steadily, and the slow commit waits until
two further checkpoints with rows have begun. The assertions are the same. All seven cases then came out as the manual says.

# Suspected holes in hosting

Each came from reading the code or the manual. A model tried each with a job, on the build before the fixes.

| Suspect | What was run | Result |
|---|---|---|
| A serializer's fault first shows after 512 uses | A count whose copy is shallow above 600 | Passed. [Mended](bugs/serializer-checked-only-at-first.md) |
| A key's fault first shows after 4,096 | 20,000 events on RocksDB, whose keys get other bytes in the last ten minutes | Did not fail. [Mended](bugs/rocksdb-key-without-equals.md) |
| A key outside its key group, with shortcuts | `reinterpretAsKeyedStream` after a `rebalance` | Threw only without shortcuts. [Mended](bugs/stray-key-passes-with-shortcuts.md) |
| A file that `main` reads has changed at a resubmission | A job that salts its key from a file, 16 trials each: resubmitted, upgraded with the same file, and with another in `previous.files` | No bug. The first two pass, and the third fails in 9. The spec gives a file's contents, and no trial changes them by itself |
| The 1.20 host has SLF4J 2 | A job that calls `atInfo()`, on both hosts and on a MiniCluster | Passed, and throws on Flink. [Mended](bugs/host-has-newer-slf4j.md) |
| Dropping a maximum parallelism is refused | From 50 to none, in trials and on a MiniCluster | Refused, and Flink restores it. [Mended](bugs/dropped-max-parallelism-refused.md) |
| State of the JDK, Flink or logging leaks between trials | A `main` that reads and changes 33 settings, in six trials on one runner | 22 leaked. [Mended](bugs/settings-outlive-a-trial.md) |
| Two versions' `main` methods share a process | A uid from a static counter, and one from a system property | A right job failed and a wrong one passed. [Mended](bugs/versions-share-a-process.md) |
| Immutable objects of the JDK bar a pass | Ten such constants | They did. [Mended](bugs/immutable-jdk-statics.md) |

## The finds, beside real Flink

Every find of hosting that had been shown on a MiniCluster was run there again, with its twin, and then under Tidemark. The cluster was Flink 1.20.3 with four slots, and the broker Kafka 4.2.
The numbers of wrong rows come from one run each.

| Find | Job | On Flink | Tidemark |
|---|---|---|---|
| [Host's library](bugs/host-library-replaces-jobs.md) | Right for its own Commons Lang | Rate 1 | Pass |
| | Right only for the host's | Rate 0 | Fail |
| [Edited lists](bugs/list-state-edits-kept.md) | Two that are right on RocksDB | Last sum 3 | Pass |
| | Two that are wrong there | 240, and 0 | Fail |
| [Second job](bugs/second-job-unseen.md) | One job | 19 rows | Pass |
| | Two | Each row twice | Refused |
| [A helper's static](bugs/library-statics.md) | A format for each call | 0 wrong of 40,000 | Pass |
| | A static one, in another package and in none | 3,136 and 4,113 | Inconclusive |
| [Static objects of the JDK](bugs/static-jdk-objects.md) | None | 0 of 40,000 | Pass |
| | `DocumentBuilder`, `Deflater`, `StringWriter`, `StringBuffer` | 29,372, 123, 1,004 and 1,432 | Inconclusive |
| [Unseen races](bugs/unseen-static-races.md) | None | 0 of 40,000 | Pass |
| | A cleared scratch row; a mapper | 2,592 and 194 | Inconclusive |
| [A helper's pool](bugs/library-pool-work.md) | A plain sum | 0 of 600 | Pass |
| | Not awaited; a parallel stream | 593 and 64 | Inconclusive |
| [Thread-locals](bugs/static-thread-local.md) | Each task's own | 0 of 40,000 | Pass |
| | Read in another task | 40,000 | Fail |
| [Keys](bugs/rocksdb-key-without-equals.md) | With and without `equals`, on RocksDB | 0 of 600 | Pass |
| | Without, on the heap | 600 | Fail, for a job of the same shape in `KeysByBytesIT` |
| [A file sink's chain](bugs/file-sink-hides-id-change.md) | Unchanged | Restores | Pass |
| | Unchained | "Cannot map" | Fail |
| [Upgrades](bugs/upgrade-ignores-backend.md) | A map's wider key, on the heap | Restores | Pass |
| | The same on RocksDB | `StateMigrationException` | Fail |
| | The heap to RocksDB, from a native savepoint | Does not restore | Fail |
| | The same from a canonical one | Restores | Pass once that is assumed, for the job of `UpgradeFidelityIT` |

The four kinds of race between threads end inconclusive, and not as failures. A trial has one thread, so it cannot make the wrong rows, and whether threads would is for the job's team to say.

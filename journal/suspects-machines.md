# Suspects: a verdict that depends on its machine

A model tried each of these. The real runs shared one machine at a load of 110 to 180 on 32 cores, and are scaled down for that.

| Suspect | What was run | Result |
|---|---|---|
| Five flaky workers on one seed are believed | The real scheduler, on the simulated fleet | [A bug](bugs/five-flaky-workers-believed.md), mended |
| Two are believed once the run has met that cause | Read, and `MachinesLackTest.aSeedThatReallyLoopsLendsFlakyWorkersNoCredit` | True, if neither was ever contradicted and their reason is that of a seed which ten have confirmed. Such a run cannot pass anyway. Left |
| Any quorum saves its last witness's cause, and a run is given up while the best workers are away | `SickWorkersTest` | Both were bugs, mended with [the small worker's verdict](bugs/small-worker-verdict-saved.md) |
| A second execution inside a trial differs, with no alarm | A planted leak | [A bug](bugs/divergence-within-a-trial.md), mended |
| `json.ignore-parse-errors` swallows a lack of heap | A SQL job whose function gives Flink's own JSON deserializer, with that option, a message of 12 MB, and counts 0 if it gets no row. Not through a Kafka table's option | Not a bug. With 320 MiB the trial is inconclusive, with the error's stack. With 2 GiB it passes |
| The jar cache is evicted in mid-fetch | `evictions`, below: the cache is kept over its budget, and every chunk is deleted fifty times a second | Not a bug |
| The leader changes in mid-fetch | `elections_in_mid_fetch`, below: it is killed at the first chunk, and again at a runner's first read | Not a bug |
| An exception from generated SQL code has another first frame in each runner, and is never confirmed | A query that divides by zero, in a new JVM on JDK 25 and a used one on 17 | Not a bug: `StreamExecCalc$16` in both |
| Flink's Jackson keeps `overrideDefaultStreamReadConstraints`, or counts `SimpleModule`s across trials | Three trials in one JVM, with Flink 2.3's jar | No longer: each found the default limit, and `SimpleModule-1` |
| A kept plan hides a hazard that only planning meets | Read | Not a bug. A plan is kept only if planning runs none of the job's code (`Script.hasOnePlan`), and was not refused |
| A huge message from `main` is blamed on the machine | `RunawayIT`, with 21 million characters | No longer: it is cut, and the job is refused |
| Under a user id with no name, `initdb` fails | A local replay of `flink-jdbc` as user 12345 | True, and left. There is no verdict, and the error names the user id. An isolated runner has a user of its own |
| The best workers are counted across harness versions | `SickWorkersTest.aRunEndsIfTheLargerMachinesHaveOnlyAnotherHarness` | True, and left. The larger machines may yet start that harness, so the small ones' lack must not be saved. The run ends after five minutes with the reason |

## One sick worker of three

`checks/faultsuite/one-sick-worker` has three coordinators and three real workers. It runs a Flink job that needs heap, the JDK's cryptography and a native library, and the reference job, each right and with a planted bug: 41 seeds in all. The sound workers are paused until the sickness has shown. Every whole verdict must equal that of three sound workers.

All ten sicknesses held, once each, split over three clusters that ran at the same time: a flipped bit in a cached jar; a failing, a full and a hung disk; no descriptors; 192 MiB of heap; a failed initialiser of the JDK; a missing provider; evictions; and elections in mid-fetch. No verdict of the 410 differed, and there was no alarm. The script was not run on a build without the fixes.

My first version kept the job's table in each task and submitted with `--detach`, which loads the job first. It took five minutes for each sickness, so I stopped it before it had judged any, and made the job cheaper and its seeds fewer.

## A runner's history, and its JDK

The matrix now has cells that first run other commits: the reference job, a DataStream job, a SQL job, and the job itself once more. `checks/replay-matrix/histories` holds the jobs. Its steps were run with six seeds and fewer cells, some by hand, and not as one sweep of eight cells.

| Job | Verdicts | Cells | Diverged |
|---|---|---|---|
| A map by `Currency`, a copied map, a failed cast's message and an annotation's enum, all in the rows | 16 pass | New and used, on each JDK | 0 of 48 |
| HMAC, Snappy and a large table in a future | 6 pass | The same | 0 of 18 |
| The first, with a planted bug | 6 fail | New on 25, used on 17 | 0 of 6 |
| SQL with a raw type | 16 pass | The same | 0 of 16 |
| The same, dividing by zero | 6 fail | The same | 0 of 6 |
| The `flink-sql` example | 6 pass | The same | 0 of 6 |
| A pattern switch on an enum, in Java 21 | 6 pass | New and used, on 25 | 0 of 6 |

These jobs do what the finders' jobs did, and are not the same files. The second was run before its table moved to a static field, and again after, in two cells. The finder's own wrong job with a `Currency` in its key was run once too, in two cells, and failed the same four of six seeds in both. Those two runs had no SQL job in their past. I did not run the matrix on a build without the fixes.

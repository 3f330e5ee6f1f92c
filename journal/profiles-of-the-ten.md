# What the ten jobs' trials share

**Problem.** A warm full-size trial of `exposure` was 1.49 times as fast as on 0.8.0, and the goal is 1.6 for it and for the geometric mean of [the ten](the-ten.md).
Only two of the ten had been timed, and [the host](the-hosts-share-of-a-trial.md) and [the oracle](the-oracles-path.md) had been profiled on three.

**Result.** Seven changes remove 3 to 13% of a trial, by the profiles. [On an idle machine](#on-an-idle-machine) both goals are met by the medians, with 1.72 and 1.65, but not in every round. The aim of 2.2 is missed. No change alters a digest of the seeds that were timed.

**Method.** async-profiler at 4 ms, JDK 17, 3 GiB, 1 million events and 25,000 keys. Each job ran seed 13 to warm up, and then seeds 14 and 15, of which the second copies state.
The machine was a virtual Intel Xeon whose load moved one trial's cost by 40% within minutes. So a change is judged by its share of the profile, and times compare only if they were taken side by side. Each figure is of one run.

## Where the ten stood

CPU-s, the mean of the two seeds. The two releases ran a quarter of an hour apart, so the ratios are rough. `desk-pnl` was not timed on 0.8.0, and the ratios in brackets are from [earlier rounds](where-the-time-goes.md).

| Job | 0.8.0 | Before these changes | Times as fast | Its largest parts that are not the floor |
|---|---|---|---|---|
| `exposure` | | 22.6 | (1.49) | Oracle 14%, state and timers 17%, reading ahead 4% |
| `breach-alerts` | 12.9 | 9.5 | 1.36 | The model and its rows 22%, Avro's look-ups 7% |
| `desk-pnl`, `compare` | | 17.9 | | State 12%, queries 7%, collector 6% |
| `flink-visits` | 13.8 | 11.8 | 1.17 | State and timers 22%. Flink's own set of sessions is 18% |
| `flink-desks` | 43.6 | 35.0 | 1.25 | Oracle 16%, state and timers 18% |
| `flink-sql`, query | | 16.4 | (1.70) | Jackson's writer 12%, oracle 11%, collector 8% |
| `flink-sql` | 12.4 | 9.0 | 1.38 | Oracle 7%. Flink's JSON is 21% |
| `flink-json`, `compare` | 18.2 | 12.2 | 1.50 | Rows 8%, making the input 8% |
| `flink-json` | 10.1 | 7.2 | 1.39 | Making the input 7%, oracle 8% |
| `flink-risk` | 10.2 | 9.6 | 1.07 | Compilers 45% in these early trials, and 15% in the tenth |

With 2 for `desk-pnl`, their geometric mean was about 1.41. The changes below should bring it to about 1.5.

Over seven of the profiles, without the compilers, only the collector (4.6%) and reading ahead (2.7%) are above 2% on average. Counting the stack's frames came next, with 1.5%.

## What was kept

| Change | Share before | After |
|---|---|---|
| **Frames are counted only under 64 of the job's own methods.** Each such method counts up as it begins, and down as it returns. A deep stack with fewer is held to [the libraries' rule](stack-depth-without-counters.md) | `exposure` 2.7%, `flink-risk` 3.5%, `flink-json` 1.9% | Under 0.5% in the first and the last |
| **Avro keeps its resolver** when Flink gives it the same schemas again (`AvroResolvers`) | `exposure` 1.4%, `breach-alerts` 3.0%, `flink-visits` 2.8% | 0 in the first two |
| **Flink's coder remembers the registry's last answer** (`RegistryAnswers`) | `exposure` 2.0%, `breach-alerts` 4.2% | About 0.3% |
| **Avro knows a string's class without a hash** (`AvroStrings`), and **Jackson its last type** (`JacksonTypes`) | `exposure` 0.9%; `flink-json` 2.3% | 0 in `breach-alerts`; 0 |
| **A table's plain JSON is written without a generator** (`PlainJsonMapper`). Flink still makes the tree | `flink-sql` by its query 12.2% | 3.7% |
| **Waiting rows keep their envelopes as bytes.** They were two small objects for each row, which the collector moved once or twice | The collector: `flink-sql` by its query 9.5%, `exposure` 5.8% | 6.4% and 4.6%. Sending and judging cost what they did |
| **A seed without shortcuts writes a large snapshot of plain values only if it is restored** (`DeferredSnapshot`) | Writing snapshots in `exposure` 11.4% | 2.9% |

With the first six but Avro's strings, three builds ran side by side on `exposure` with 2 million events, once. These are the means of seeds 14, 15 and 17, after one warm-up.

| CPU-s | 0.8.0 | Before | After |
|---|---|---|---|
| The whole process | 59.8 | 41.8 | 40.3 |
| The trial's thread | 54.0 | 37.3 | 34.4 |
| Compilers | 2.5 | 2.2 | 3.1 |

So the trial's thread gained 8%, and the compilers took half of that back in this run. Their work in a second trial has ranged from 2.6 to 3.6 s at half the size, and I did not find a cause.

Seed 16 of `exposure` at full size went from 87.6 to 77.3 CPU-s, and its collector from 15.0 to 10.3. Those two runs were a few minutes apart.

`flink-changelog` ends at full size, since its spec now draws owners from all keys. A plain seed took 46 CPU-s and seed 16 took 58. Without the compilers that is 7.3 times a trial of 200,000 events.
`flink-risk` with 20 million events took 77 CPU-s without the compilers, which is about 11 times its standard trial. The other jobs were not run at that size.

## On an idle machine

`5a2b513e7`, which also has the release's other changes, took turns with 0.8.0 on 32 AMD EPYC cores. There were three rounds, from seeds 741,001,602, 741,003,202 and 741,004,802, and no run is left out.
Each release built its own jobs. The four heaviest had six JVMs each, two others two, and the rest one. Each JVM was pinned, and ran one warm-up. These are the mean CPU-s of 16 consecutive seeds at full size.

| Job | 0.9.0 | 0.8.0 | Times as fast, by the medians | Floor |
|---|---|---|---|---|
| `exposure`: Avro, deduplication, as-of joins, a window | 24.2, 35.5, 27.7 | 50.8, 44.3, 47.7 | 1.72 | 13 |
| `breach-alerts` | 9.6, 13.0, 11.0 | 20.3, 17.3, 19.8 | 1.81 |  |
| `desk-pnl`, in SQL, under `compare` | 22.1, 30.3, 23.1 | 49.5, 43.7, 48.1 | 2.08 | 13 |
| `flink-visits` | 9.8, 13.3, 11.3 | 15.6, 14.7, 15.4 | 1.36 |  |
| `flink-desks` | 32.9, 48.7, 37.5 | 51.8, 50.0, 56.9 | 1.38 | 15 |
| `flink-sql` with a query | 19.5, 26.2, 22.1 | 43.8, 36.6, 38.6 | 1.75 | 12 |
| `flink-sql` | 7.9, 10.6, 8.5 | 14.6, 12.0, 13.9 | 1.63 |  |
| `flink-json` under `compare` | 12.5, 17.5, 13.4 | 25.3, 21.7, 24.0 | 1.78 |  |
| `flink-json` | 6.6, 9.0, 7.0 | 13.5, 12.2, 12.3 | 1.75 |  |
| `flink-risk` | 6.5, 9.0, 7.3 | 9.9, 8.8, 9.8 | 1.34 |  |

The geometric mean of the medians is 1.65, and that of each round 1.91, 1.22 and 1.66. For `exposure` the rounds give 2.10, 1.25 and 1.72.
**The host's noise is larger than the margin.** The machine's cores waited for the host for 1.5, 70 and 8 s in the runs of 0.9.0, and for 18, 5 and 35 s in those of 0.8.0. The two quietest runs, which have different seeds, give 1.83 for `exposure`.
The busy machine's estimate of 1.5 was lower. It had shorter trials, in which the compilers weigh more. A limit of 290 s cut the last seed from four figures of 0.8.0: `flink-visits` in rounds 1 and 3, `flink-sql` in 1, and `flink-desks` in 3.
0.7.0 was not timed, so it is not shown that no job is slower than there.

The seed without shortcuts gained little or nothing in five of the ten. In 0.9.0 it also runs the connector's real reader.

| That seed, in CPU-s | 0.9.0 | 0.8.0 |
|---|---|---|
| `exposure` | 50.0, 83.0, 65.0 | 104.6, 107.3, 113.2 |
| `breach-alerts` | 20.0, 37.2, 23.8 | 33.1, 33.1, 35.3 |
| `desk-pnl`, in SQL, under `compare` | 44.4, 62.0, 48.8 | 87.9, 88.0, 78.5 |
| `flink-visits` | 14.0, 19.5, 15.8 | 13.7, 17.1, 17.7 |
| `flink-desks` | 65.9, 157.4, 91.8 | 85.2, 156.0, 105.7 |
| `flink-sql` with a query | 34.1, 49.4, 40.3 | 55.4, 53.1, 46.2 |
| `flink-sql` | 13.8, 18.1, 13.6 | 14.1, 14.9, 14.1 |
| `flink-json` under `compare` | 18.6, 28.9, 18.1 | 23.9, 22.6, 30.6 |
| `flink-json` | 12.0, 16.6, 11.3 | 12.8, 12.2, 12.7 |
| `flink-risk` | 13.1, 25.3, 17.2 | 15.8, 13.9, 20.4 |

## What did not pay

Means of seeds 14 to 20 of `flink-visits`, or 14 to 22 of `flink-risk`, in CPU-s.

| Design | Result |
|---|---|
| Ten times the optimising compiler's thresholds in a lasting runner | `flink-risk` 6.60 to 6.38, and `flink-visits` 8.58 to 8.40. The compilers save twice that, and slower code takes half back. Not taken, since an idle runner's warm-up counts on the lower ones |
| That, with no uncommon traps | 8.58 to 9.14. It halves the compiling, and the code is 15% slower |
| That, with HotSpot's default inlining | The compilers took 4.3 s a trial, against 1.2 for the next row beside it. The code was 5 to 8% faster from the fifth trial on |
| That, on JDK 25 with compact headers | It had no run of JDK 17 beside it with the same inlining. Its collector and compilers cost what they do on 17 |
| Tenuring at once, in a young generation of full size | `flink-sql` by its query spent 2.6 to 3.2 s in the collector, against about 2.7, and had a full collection in a trial |

## Not built

- **A parser of our own for a table's JSON.** It would save 4 to 9% of three jobs. But 15 seeds in 16 would no longer run Flink's format, whose conversions are where jobs go wrong.
- **Avro's own fast reader** for jobs on Avro 1.11. It would save up to 4% of `exposure`, and is not the code that such a job runs.
- **Fewer walks of the stack at timers** (1% of three jobs). Any other sampling finds less.
- **Remembering the hashes of tied records within a call.** It is 0.9% of `exposure` at 1 million events, and grows with the square of the ties.

## Wrong guesses

- **That a library's memo is invisible.** Jackson's new field made a job's static `ObjectMapper` look changed by its tasks, and `flink-risk` was inconclusive. The check of static fields now knows such fields for caches.
- **That a patch which keeps the behaviour has been applied.** The first form of `AvroStrings` left Avro's method alone, since it sets a variable, and its differential test passed. Only the profile showed it. The test now looks for the field.
- **That the dear seed is a fifth of every mean.** In `flink-visits` and `flink-sql` it costs 1.2 to 1.6 times a plain one, so halving it would give 4 to 5% at most.
- **That a deferred snapshot would cost memory,** since five retained checkpoints keep a dead task's entries. The collector had less to do, probably because most snapshots' bytes are no longer made.

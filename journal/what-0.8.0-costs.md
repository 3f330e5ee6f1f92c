# What the fixes of 0.8.0 cost

Cold local runs of `flink-risk`, `flink-sql` and `flink-desks`, each of 24 trials with 20,000 events, on 32 idle cores. The releases took turns three times.

| When | 0.8.0 | 0.7.0 |
|---|---|---|
| After the first fixes | 51 to 52 s | 55 to 63 s |
| With rougher inputs, at `bb9411ca` | 57.5, 57.7, 62.3 s | 57.8, 58.2, 63.8 s |

## A warm fleet

Cold runs hide the cost of [one commit for each runner](one-commit-per-runner.md). So a cluster of one coordinator and one worker with 24 runners, on 32 idle cores, got ten commits of `flink-json` in a row,
each from `checks/bench/new-jar`. The releases took turns three times, 0.8.0 at `d880329b`. Every run passed. Times include the client's start.

| Seconds for | 0.8.0 | 0.7.0 | Times as long, by the medians |
|---|---|---|---|
| The first commit: 48 trials of 200,000 events | 21, 21, 21 | 33, 22, 26 | 0.8 |
| The next commit: 192 such trials | 29, 33, 30 | 19, 14, 15 | 2.0 |
| Eight small commits: 24 trials of 5,000 events each | 97, 103, 95 | 61, 55, 57 | 1.7 |
| The machine's CPU time for all of that | 3,811, 4,048, 3,784 | 1,609, 1,220, 1,391 | 2.7 |

That is about 11 more CPU-seconds for each runner and commit, which a JVM spends on loading and compiling Flink. It should not grow with a run's length, so it weighs most on small runs that are spread over many runners.

The same ran again at `5d64d5f7`, on a busier host, where both releases were slower and waited for their cores.

| Seconds for | 0.8.0 | 0.7.0 | Times as long, by the medians |
|---|---|---|---|
| The first commit | 32, 39, 29 | 42, 32, 35 | 0.9 |
| The next commit | 48, 58, 41 | 27, 22, 24 | 2.0 |
| Eight small commits | 146, 170, 119 | 77, 90, 69 | 1.9 |
| CPU time | 5,141, 5,473, 4,852 | 1,712, 1,561, 1,548 | 3.3 |

## 0.7.0 beside 0.6.0

These are the figures that the manual gave for 0.7.0, by [its method](../docs/performance.md#per-trial). The two releases took turns.

| Job | 0.7.0 | 0.6.0 | Times as fast, by the medians | Target |
|---|---|---|---|---|
| `exposure`: Avro, deduplication, as-of joins, a window | **24.5, 25.9, 28.5** | 43.9, 44.4, 42.5 | 1.70 | 3.2 |
| `breach-alerts` | **9.8, 10.0, 13.2** | 22.6, 20.6, 20.8 | 2.08 | 3.5 |
| `desk-pnl`, in SQL, under `compare` | **26.7, 27.5, 27.6** | 40.6, 42.1, 40.2 | 1.47 | 2 |
| `flink-visits` | **9.7, 10.2, 12.9** | 19.2, 16.6, 17.2 | 1.68 | 3.5 |
| `flink-desks` | **30.6, 31.8, 34.0** | 43.8, 44.3, 42.7 | 1.38 | 2.6 |
| `flink-sql` with a query | **17.1, 17.7, 20.9** | 40.2, 40.9, 39.5 | 2.28 | 2.8 |
| `flink-sql` | **7.2, 7.2, 9.5** | 11.8, 12.1, 11.5 | 1.63 | 1.75 |
| `flink-json` under `compare` | **10.0, 9.9, 11.9** | 13.0, 12.9, 12.2 | 1.30 | 1.45 |
| `flink-json` | **5.1, 5.5, 7.2** | 6.5, 5.5, 5.8 | 1.05 | 1.35 |
| `flink-risk` | **4.4, 4.9, 6.6** | 5.9, 4.7, 4.9 | 1.01 | 1.4 |

Every target is missed, and the last two gains are within the noise. A seed is executed once, or twice under `compare`.
[Small trials](around-the-job.md) are 0.94 to 1.24 times as fast as they were, but those of `flink-desks` only 0.74.

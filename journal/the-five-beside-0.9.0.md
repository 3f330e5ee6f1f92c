# The shop's five jobs, beside 0.9.0

**Problem.** [Jobs that the project had never seen](unseen-jobs-on-0.9.0.md) cost 2.4 to 5.5 times their floors on 0.9.0. The five in `checks/team-jobs/shop` have the same shapes:
`attribution` is J, `velocity` L, `best-sellers` Q, `couriers` P and `payouts` A. They were written for this release, and its work on speed was profiled on them, so they are no longer unseen.

The targets were that the five be 1.5 times as fast as on 0.9.0 by the geometric mean, that each cost at most twice its floor, and that none of [the ten](the-ten.md) be slower.

## Method

This was fixed before the runs. The machine is virtual and otherwise idle, with 32 cores and JDK 17. 0.9.0 is `3c5354c0`. A trial has 2 million events and 50,000 keys, and both releases run the same jar and specs of a team's job.

`checks/bench/ten` cuts a job's seeds into parts. Each part has one core, on which the releases take turns, each in a new JVM with 3 GiB, after one warm-up. So a figure still has some compiling in it.
[The order mattered](side-by-side.md#the-order-mattered) last time. Now every job has an even number of parts, half of which begin with each release, and the order changes from round to round.

- There are three rounds, from seeds 820,000,000, 820,000,032 and 820,000,064, which had not been run before. Four jobs run 32 consecutive seeds a round, on 24 cores.
- `couriers` runs beside them on 8 cores, with only 8 consecutive seeds a round, from one seed later. **They were chosen to hold no seed that divides by 16.** Such a seed takes no shortcuts, and one had taken over 840 s for the two releases, which a round has no time for.
- **PostgreSQL's own CPU time is not counted.** The figure of `couriers` is that of the JVM alone.
- The ten then run **one round** of 16 seeds, from 820,000,096.
- A round is stopped after 800 s. A seed that either release does not pass is left out of both means, and named.

```sh
taskset -c 0-23 checks/bench/ten --against OLD --rounds 1 --seeds 32 --first-seed 820000000 best-sellers attribution velocity payouts &
taskset -c 24-31 checks/bench/ten --against OLD --rounds 1 --seeds 32 --first-seed 820000001 couriers
checks/bench/ten --against OLD --rounds 1 --first-seed 820000096
```

## The result

| Target | |
|---|---|
| 1.5 times as fast, by the geometric mean | **Met narrowly, and not in every round:** 1.56, 1.54 and 1.48, or 1.52 over the three. That needs `couriers`, whose seeds were chosen. The other four give 1.47, 1.51 and 1.41 |
| At most twice the floor | **Missed by all five,** at 2.4 to 5.3 times |
| None of the ten slower | **Missed midway, and not measured again.** Two took about a sixth and a fifth longer then, and the last round of the ten was cut short |

`dcb0c7fa5` ran on AMD EPYC cores. The machine waited for its host for 1,221, 69 and 50 core-s, so the first round is the least sure.

| Mean CPU-s, in three rounds | `dcb0c7fa5` | 0.9.0 | Times as fast | Dearest seed over the median | The same on 0.9.0 |
|---|---|---|---|---|---|
| `best-sellers` | 29.6, 25.7, 27.8 | 64.3, 63.2, 59.1 | 2.17, 2.46, 2.12 | 2.3, 1.6, 2.4 | 1.8, 2.1, 1.8 |
| `attribution` | 28.7, 25.9, 26.7 | 56.7, 50.5, 44.6 | 1.98, 1.95, 1.68 | 1.7, 2.0, 2.0 | 5.1, 1.7, 1.6 |
| `couriers` | 36.6, 39.7, 44.7 | 73.3, 65.2, 78.7 | 2.00, 1.64, 1.76 | 1.5, 1.2, 1.8 | 2.5, 1.9, 1.3 |
| `velocity` | 31.2, 30.3, 31.5 | 33.4, 31.2, 34.7 | 1.07, 1.03, 1.10 | 2.2, 1.9, 3.6 | 2.9, 2.3, 4.6 |
| `payouts` | 12.8, 11.8, 11.5 | 13.0, 12.5, 11.7 | 1.01, 1.05, 1.02 | 2.7, 2.6, 2.9 | 2.6, 2.5, 2.6 |

All 408 trials of `dcb0c7fa5` passed. 0.9.0 failed four, which are left out of both releases' means. We did not look for their causes.

| Seed | Job | CPU-s on 0.9.0, which failed | On `dcb0c7fa5` |
|---|---|---|---|
| 820,000,003 | `couriers` | 70 | 57 |
| 820,000,043 | `attribution` | 185 | 21 |
| 820,000,064 | `attribution` | 279 | 52 |
| 820,000,065 | `couriers` | 73 | 46 |

The gains of `velocity` and `payouts` are within the noise. The spread of `couriers` leaves out the seed without shortcuts, which is its dearest.

**The round of the ten did not finish.** The whole measurement had 40 minutes. We had expected 10 for a round of the five, and they took 10.7 to 12.5, so the ten were stopped after 195 s.
Only two jobs had seeds in common by then. From figures rounded to seconds, `flink-json` took 8.0 CPU-s on both releases over all 16, and `flink-risk` 6.8 against 7.1 on 0.9.0 over its last eight. No finished trial failed.
So the figures for the ten are those below. The [early end](sizes-of-added-executions.md) that slowed `desk-pnl` has been made cheaper since.

## Midway: one round, of an earlier commit

`a1130cc5b` ran beside 0.9.0 on the same kind of machine, with seeds 3200 to 3215, and 3204 to 3207 for `couriers`. Some jobs had an odd number of parts then, of which the newer release began more, so it may look too slow in those.

| Mean CPU-s | `a1130cc5b` | 0.9.0 | Times as fast |
|---|---|---|---|
| `best-sellers` | 23.8 | 44.2 | 1.86 |
| `attribution` | 20.3 | 34.9 | 1.72 |
| `couriers` | 67.7 | 76.1 | 1.12 |
| `velocity` | 28.9 | 29.9 | 1.03 |
| `payouts` | 10.3 | 9.3 | 0.91 |
| The geometric mean of the five | | | 1.27 |
| `exposure` | 28.9 | 24.8 | 0.86 |
| `desk-pnl` under `compare` | 27.3 | 22.7 | 0.83 |
| `flink-sql` with a query | 21.2 | 19.6 | 0.93 |
| `flink-risk` | 8.5 | 7.9 | 0.93 |
| `flink-sql` | 10.05 | 9.43 | 0.94 |
| `flink-json` | 8.2 | 7.8 | 0.96 |

Only the ratios were kept of the others: `flink-visits` 0.98, `flink-json` under `compare` 1.00, and `flink-desks` and `breach-alerts` 1.02.
The dearest seed of `exposure` cost 2.9 times its median, against 2.2 on 0.9.0, and that of `desk-pnl` 2.5, against 1.6.

## Where the time goes

These are async-profiler's samples, at 10 ms, of `dcb0c7fa5` at full size. Each job ran seed 820,000,001 to warm up and then the next four, once. One of those copies state, and all take shortcuts.
The machine was crowded, so the shares are surer than the seconds. The seed without shortcuts would raise each multiple.

A sample goes to the oracle if the oracle, a query or a model is anywhere on its stack. Any other goes to the part of Tidemark that is nearest to the top of the stack, unless the job or one of its libraries runs above that, which is the floor.
State keeps what runs above it, but for the job's timers and aggregates. The floor also has making the input, and Tidemark's stand-ins for Flink's copies of records and for SQL's buffers. Between 1 and 2% of the samples had no stack that could be placed.

| | CPU-s | Floor, in CPU-s | Times the floor | Floor | Oracle | The user's model | State | Simulator | Probes and lineage | Collector | Compilers |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `attribution` | 23.6 | 5.0 | **4.7** | 21% | 28% | 1% | 28% | 7% | 4% | 5% | 4% |
| `velocity` | 34.9 | 12.2 | **2.9** | 35% | 14% | 11% | 22% | 8% | 1% | 4% | 3% |
| Its seed that copies state | 51.7 | 12.1 | 4.3 | 23% | 10% | 11% | 37% | 9% | 1% | 5% | 4% |
| `best-sellers` | 28.2 | 11.6 | **2.4** | 41% | 11% | 0% | 27% | 5% | 1% | 8% | 5% |
| `couriers`, the JVM alone | 50.8 | 9.6 | **5.3** | 19% | 23% | 11% | 13% | 23% | 2% | 4% | 3% |
| `payouts` | 13.2 | 4.3 | **3.1** | 32% | 21% | 0% | 19% | 9% | 4% | 5% | 7% |

An earlier profile, of `8008380c1` with three other seeds, gave 5.0, 3.7, 2.4 and 3.2 for the jobs but `couriers`, and 5.2 for two seeds of that at half size. So a multiple is good to about a tenth, and that of `velocity`, whose seeds differ most, to a quarter.
The rule for sorting samples was written anew, so these shares do not compare exactly with [those of the unseen jobs](unseen-jobs-on-0.9.0.md#a-warm-trial). State here includes what Flink's own backend would have cost.

**`payouts` has no one cause for its lack of gain.** We looked for a new cost in it, since it had been 0.91 times as fast midway. Three seeds ran on `8008380c1` and on 0.9.0 at the same moment, for 15.7 and 14.5 CPU-s.
No column's share differed by more than a point. Avro's own decoding, which neither release changes, had grown with the rest, so the machine may explain the difference.

## What stands in the way

To reach twice the floor, what is not the floor must shrink by 30% in `best-sellers`, by about half in `velocity` and `payouts`, and by three quarters in the other two.

| Job | Its largest costs beyond the floor |
|---|---|
| `attribution` | The oracle keeps a second copy of the join and the windows, and finding their rows is 10%. State [waits for memory](state-of-untuned-jobs.md#what-stands-in-the-way): reading ahead is 7%, and the index of keys 3%. Without the whole oracle it would still cost 3.4 times its floor |
| `velocity` | [Copies of its lists](cheaper-copies-of-state.md) are 11% over the four seeds, nearly all in one. The user's model does the job's work again, for 11%. The [counters of depth](the-shops-jobs.md#the-hosts-share) are 5% |
| `best-sellers` | State, of which the index of keys is 6% and reading ahead 4%, and the collector. The query is down to 11% |
| `couriers` | Talking to PostgreSQL and reading its notices are 18%, the user's model 11%, and keeping the model's timers 9%. The server [costs about as much again](postgres-round-trips.md#what-stands-in-the-way) as the JVM |
| `payouts` | Finding the oracle's rows is 8%, and reading ahead 6%. The rest is spread thin |

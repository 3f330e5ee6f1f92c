# New runners in a burst of full-size jobs

**Problem.** When six jobs of three teams shared 32 workers of 8 cores, a model measured that 22% of the cores went to compilers and the runners' other threads. Nothing said why a runner had started, so the cause was a guess. The aim is 10%.

## Counting

A worker now logs the cause of each start, and at the level debug what each request cost. `checks/bench/runner-costs` adds those up. A count in the coordinators' metrics was the other option. They see only results, and so miss warm-ups and wrecked runners.

`checks/simulation/traffic five SEED 32 40000 GAP 4 losses` plays such a burst to **stub** workers. Three teams submit five jobs of 10, 35, 60, 70 and 200 s a trial in a drawn order, and the leader and one worker are lost after five minutes. A start costs 40 s.
Seeds 1 and 2 had gaps of up to 5 s between submits, 3 and 4 of 1 s, and 5 and 6 of 30 s. The scheduler as it was lost 17% of the slots' time to starts there, with 4.8 runners a slot. **I tuned on those same six seeds.**

## The causes

| Seen in the traces | Change |
|---|---|
| A run took a worker for as little as one start's worth of work, which is half waste. So each slot that fell free joined the run that was about to end, and then the next | **Width.** While teams compete, a slot must get 3 starts' worth, or 6 if it leaves a run. Below 12 it goes to the team's next run instead. Passing a begun run must gain its slots a turn |
| The first run took the whole idle fleet, a second before the others came | **False starts.** Workers that are due to another team drop its trials, if those are younger than a start |
| A new leader knew no worker's team or run, and dealt them out afresh. It also took a half-done run for a small one | **Elections.** It leaves each worker with the run whose trials it holds |
| The measured start swung between 0 and 44 s, since long trials differ by more than that | **A floor** of half a trial, up to 30 s |
| A run that nobody had timed took 200 cores on a guess | [**A few slots**](bugs/untimed-run-takes-the-fleet.md) until it is timed |
| A slow seed was copied twice, to cores that had other work, and its worker was then taken for slow | **Copies** wait four times as long, if the seed moves and its worker has since ended another on time. An idle core that is warm for it still takes one |

Means of the six seeds. The rows "all but" were made with temporary switches. No change was played alone.

| | Runners a slot | Slots' time lost | A run's end: the mean | The last |
|---|---|---|---|---|
| Before | 4.78 | 17.4% | 784 s | 1,152 s |
| **All** | **3.45** | **12.9%** | 759 s | 1,079 s |
| All but width | 4.45 | 15.9% | 750 s | 1,126 s |
| All but false starts | 3.54 | 14.1% | 786 s | 1,097 s |
| All but elections | 3.64 | 13.5% | 765 s | 1,082 s |
| All but the floor | 3.62 | 13.5% | 740 s | 1,077 s |
| All but the few slots | 3.56 | 13.1% | 758 s | 1,072 s |
| All but copies | 3.44 | 12.9% | 756 s | 1,076 s |

A false start counts as a whole runner there, and as all of its loading. Copies gain nothing where no seed takes over four times the usual. With 16 times, a gate's repeated seeds fell from 4.9 to 3.0% of its time, of which rechecks are 1.

Two changes in the worker were not timed, since stubs do not warm up. It no longer warms up while a run that it has served goes on: that took 12% of the cores in a gate's tail, and began again after each late recheck. And a trial goes to the idle slot that is warm for it.

## What failed

- **More overlap.** With 20 starts' worth within a team 13.2% were lost, where 10 lost 13.4. With 40, and the idle cores below, 12.2% were. But already with 20, one team's first run had 24 slots throughout, and ended last.
- **The wider rule in every queue.** A lone team's first runs ended too late for `SchedulerTest`. `WorkerShare` already bounds that delay, so the rule holds only once teams have competed.
- **A turn of ten trials,** for long trials delay a move. It took the p95 of `TrafficTest` from 1.18 to 1.21.
- **Idle cores that wait** unless they would get three starts' worth gained 0.2 points. They now wait only if joining could not make the run end sooner.
- **Only three workers for an untimed run.** A small run then took 30 s where `ChangeOfCommitTest` allows 24.
- **False starts first had no bound.** A worker that was due to a team with no use for it got the same run again, and dropped it in a loop. No test showed that, and I had landed it. A day that seemed to lose only 16% did, since dropped trials count as work. Each worker now drops a run once.
- I expected runners to be replaced for their age or their memory. No rule does the first, and the small clusters showed none of the second.

## What it costs

These are one seed each, and I did not tune on them.

| | Before | Now |
|---|---|---|
| `traffic day 1 40 11000 30 12.5 steady`, of cheap commits: time lost | 32.4% | 25.9% |
| Its p95 on the mean share; over the ideal | 2.12; 2.43 | **2.44; 3.92** |
| Its median over the ideal | 1.35 | 1.31 |
| `traffic burst 1 40 50000 27000 1.8 steady`, without that bound on false starts: p95 | 1.065 | 1.054 |
| Its small runs beyond their own work: the median, the worst | 88, 128 s | 71, **233 s** |

The first commits of a team's queue end later, since the next ones run beside them. A small run's starts may now cost at most 5 s of the whole fleet, which slows the largest of them.

## What stands in the way

About three runners a slot are the price of the shares. Each run has its team's third, and the slots of one that ends go on to those that are left. So the last run has the whole fleet.
Only runs that all end together would need one, and the cheapest would then wait for the dearest.

A real runner of these jobs compiled for 15 to 25 CPU-s, which is half of the stubs' start. By that arithmetic compilers take 7 to 8% of this burst, and more as trials get cheaper. **That was not measured on separate machines here.**

A small real cluster had six workers of one runner, and two teams' runs of 200,000 events, and its leader was killed on the way. It started 11 runners: 6 first ones, 3 when one run ended, and 2 for clean rechecks. The false start and the election cost none. Each compiled for 21 CPU-s on average.

## The gate's tail

`traffic gate SEED 32 40000 0 4 steady` is 20,000 trials of 10 s on 256 slots. From 99% saved to the verdict took 14 and 18 s, before and after. With seeds of up to 16 times the usual it took 92 s, and now 94.
So the tail is the slowest seed, and nothing that the scheduler does. Rechecks are sampled from the first three quarters, seeds without shortcuts go in the first third, and no backlog is leased for the last 64 seeds.

## The compiler's flags

CPU-s a trial from a new JVM on, with the compilers' part in brackets. Trials had half size, and each column's three JVMs ran side by side on a busy machine, once. The opening is left out.

| | List state, 6 trials | SQL, 5 | A join, 4 |
|---|---|---|---|
| Ten times the default thresholds, as now | 20.3 (2.3) | 23.4 (3.2) | 22.8 (4.3) |
| Forty times | 21.4 (2.1) | 25.0 (2.5) | 24.4 (3.1) |
| Ten, with half the inlining | 21.7 (1.7) | 23.7 (2.3) | 22.6 (2.9) |

| | `best-sellers`, 6 | `attribution`, 6 | `payouts`, 20 |
|---|---|---|---|
| Ten times | 29.8 (3.0) | 26.5 (3.2) | 8.9 (1.0) |
| Three times, as for a runner that starts idle | 29.0 (3.7) | 26.0 (3.9) | 8.9 (1.2) |
| Ten, with no unrolling, unswitching or partial peeling of loops | 29.0 (3.2) | 26.1 (3.0) | 8.4 (0.9) |

Less inlining takes 30% off the compilers, and the trials pay it back. It would improve the figure and save nothing, so **no flag changed.** The last row is at the edge of the noise, and deserves an idle machine.

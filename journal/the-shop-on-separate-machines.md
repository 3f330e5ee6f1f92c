# The shop's five jobs, on separate machines

## The questions, written before the runs

1. **A burst.** Three teams submit the five jobs of `checks/team-jobs/shop` at once, at full size, with 1,000 trials each and 100 of `couriers`. The leader loses power on the way. Does every trial pass, and is every status true? Does a job's dearest seed cost at most four times its median? Do compilers and the runners' other threads take at most a tenth of the cores?
2. **A gate.** Do 20,000 full-size trials of `payouts` pass, with at most 45 s from 99% to the verdict?

One machine cannot answer these. They are about 100 core-hours, which is over three hours on 32 cores. With 32 slots, each runs hundreds of trials, so neither new runners nor the tail would show. And only a machine of its own can lose power.

## The smallest cluster that answers them

[The figures of 0.9.0](unseen-jobs-on-0.9.0.md) come from 32 workers of 8 cores and three coordinators of 2. Both targets depend on the number of slots, so these runs use the same.

## The answers

| Target | Result | |
|---|---|---|
| Every trial of the burst passes | 4,099 of 4,100. One seed of `couriers` failed, by [a fault of the oracle](bugs/zombie-row-that-replaced-nothing-fails.md) that is now mended. The burst was not repeated | Missed |
| No seed costs over 4 times its job's median | Four jobs stay under that. [One seed of `velocity`](the-dearest-seeds-of-velocity.md) cost 12.3 times, and another about 5.5 | Missed |
| Compilers and the runners' other threads take at most 10% | 12.7% while the fleet was busy. On 0.9.0 it was 22%, with other jobs | Missed |
| A gate of 20,000 trials passes | It did, in 884 s | Met |
| At most 45 s from 99% to the verdict | 10 s | Met |

**Method.** Each was run once, on `dcb0c7fa5`, with 2 million events and 50,000 keys. The machines were virtual (AMD EPYC, JDK 17, 3 GiB a runner), and talked through tunnels. They differed: a worker's median trial of `payouts` cost from 7.7 to 12.9 CPU-s. Both runs took 133 core-hours, with the set-up.
Each worker read `/proc` once a second, by thread. A thread that has ended is missed for its last second, and that remainder, 2 to 5%, is counted with the trials, since each execution has a thread of its own. `checks/bench/runner-costs` gave the causes of runners and the costs of seeds.
A client on a machine of its own read every run's status once a second. Two of the workers had first run 32 small trials of each job.

## The burst

The leader lost power after 206 s, and was started again 10 s later. The client had an answer from the next leader 2.2 s after the last from the old one. In 2,721 reads no count fell, no run was called a loop, and none claimed to wait for a worker.

| Seconds from the submit | Team | Half saved | 90% | All saved | Verdict | CPU-s: median; dearest | Times the median |
|---|---|---|---|---|---|---|---|
| `best-sellers` | 1 | 226 | 398 | 468 | 517 | 27.7; 82.9 | 3.0 |
| `attribution` | 1 | 469 | 509 | 532 | 544 | 23.0; 63.8 | 2.8 |
| `velocity` | 2 | 229 | 397 | 712 | 712 | 24.1; 295.6 | **12.3** |
| `payouts` | 2 | 362 | 413 | 428 | 436 | 9.5; 37.3 | 3.9 |
| `couriers`, with PostgreSQL | 3 | 218 | 311 | 1,121 | 1,121, a failure | 90.2; 341.8 | 3.8 |

A seed's CPU time leaves out the compilers. Among trials that were not their runner's first, the dearest of `couriers` is 4.3 times the median. It is the seed that failed, with its controls.

| Share of the workers' cores | First 60 s | Until every run had 90%, at 509 s | From there to 712 s |
|---|---|---|---|
| Trials | 58.1% | 71.6% | 7.5% |
| PostgreSQL | 0.0% | 3.4% | 0.1% |
| The collector | 7.9% | 5.8% | 0.4% |
| Compilers | 19.6% | **9.3%** | 3.4% |
| The runners' other threads, nearly all the one that opens the job | 6.6% | **3.4%** | 0.5% |
| The agent, with sending | 0.7% | 0.6% | 0.1% |
| Disk; taken by the host | 0.0%; 4.6% | 0.0%; 2.6% | 0.0%; 1.9% |
| Idle | 2.7% | 2.4% | 85.6% |

**The machines were busy for 510 s, and then two seeds made a tail.** The seed of `velocity` ran for 316 s, and two copies of it gained nothing. That of `couriers` ran for 411 s, and then again for its witness.
`best-sellers` waited 49 s for a recheck after its last seed.

Until 545 s, 563 runners were started for a change of commit, 32 to warm up, 18 for a clean trial, and 5 for memory. That is 2.4 a slot, beside the one that each had. The first run to arrive took all 256 slots, and two thirds of them moved within 90 s.
At the end `attribution` spread over the whole fleet, so that 265 runners shared its 1,000 trials.

The time left was usually within a factor of two up to 90%, but for the two runs with a slow seed. While their last seed ran for minutes, `couriers` said 15 to 25 s. Nothing can know that a seed will be slow, but the estimate should grow with its age.

## The gate

It was a new commit of `payouts`, with no reuse. Most runners had begun to warm up while the burst's tail left them idle, and 69 came from other jobs. One slot ran the witness of `couriers` for the first 381 s.

| | Half | 90% | 99% | The last |
|---|---|---|---|---|
| A worker begins the first trial that it ends | 5 s | 12 s | | 15 s |
| It ends its first | 28 s | 43 s | | 51 s |
| The seeds are saved | 492 s | 805 s | 875 s | **884 s** |
| A trial's CPU-s, with the compilers | 9.8 | 13.4 | 26.2 | 53.5 |

All 20,000 passed, with 200 rechecks and no alarm. The limit is 258 s: 20,000 floors of 3.3 s on 256 cores, where the floor is [32% of a trial](the-five-beside-0.9.0.md). So the gate took **3.4 times its limit.**
The job of that shape took 1,210 s on 0.9.0, but it was another job, with a limit of 273 s. The two do not show a gain.

| Share of the workers' cores | First 60 s | Up to 90% | From there |
|---|---|---|---|
| Trials | 65.4% | 87.0% | 82.7% |
| The collector | 6.0% | 6.0% | 5.6% |
| Compilers and the runners' other threads | 20.0% | 2.9% | 0.6% |
| The agent, with sending | 0.7% | 0.6% | 0.5% |
| Disk; taken by the host | 0.0%; 4.5% | 0.0%; 2.4% | 0.0%; 1.8% |
| Idle | 2.9% | 0.4% | 7.9% |

**The machines were busy to the end, and there was no tail.** The last seeds were ordinary ones of 8 to 15 s, which had been handed out last. The dearest of all cost 4.2 times the median, as its runner's first trial, and 3.6 times among the others.
This job runs no added executions, so its short tail does not test [their smaller sizes](sizes-of-added-executions.md).

## What stands in the way

- **The gate is 3.4 times its limit because a trial is 3.1 times its floor.** Coordination costs about a tenth.
- **A new runner costs about 27 CPU-s** of compiling and opening: 12.7% of 130,000 core-seconds, over 618 runners. A burst of five jobs would need under two a slot to stay within 10%. Each start that is saved leaves a core idle or a team short of its share for longer.
- **A job that is quadratic behind a stalled watermark has seeds that no harness can make cheap.**

# Where the time of a gate goes

**The questions that only many machines can answer.** A gate of 20,000 full-size trials of a team's job has never run: one machine of 32 cores would take over
seven hours. So the 550 s that it is said to take on 400 workers is arithmetic, from 8 trials a core on one machine.

1. How long does it take on 400 workers of 4 cores, beside the least that they could need? Are they busy, waiting, or held up by a tail?
2. Does the right job pass all 20,000 trials, now that the guard no longer guesses? The most that have been run at this size is 768.

The second needs all 20,000 trials, on any number of machines. The first needs 400 workers, since the jar's spread, the leader's load and the tail all depend on their number.

## The run

`exposure` as a team writes it: three Avro topics, deduplication, two as-of joins, a guarded window and three sinks, in a jar of 46 MB. 20,000 trials of 2,000,000
events and 50,000 keys, from seed 920,000,000, on commit `ee06d2e3`, before any work on speed. That commit has the new guard, the rule for statics, the operators' faults
and the new confirmation. It lacks the contract's mutants and the spec's new lines.

There were five coordinators of 4 cores, and 400 workers of 4 cores with 3 GiB a runner. The workers stood two to a virtual machine, each on its own cores (AMD EPYC, JDK 17). They were new, and had
never seen the jar. No fault was injected into the cluster. It is one run, on shared hosts, and its network goes through tunnels.

Each machine's counters were read from `/proc` every 2 s, and each runner's threads every 0.5 s. A trial is a thread, so its start, end and CPU time come from there.

**All 20,000 trials passed,** and so did the 200 rechecks, with no alarm. That bounds the rate of false alarms for this job at 1 in 6,700, with 95% confidence. The aim is 1 in 200,000.

| | Half of the workers | 90% | The last |
|---|---|---|---|
| The run is accepted (one client, 2.2 s of it the upload) | | | 3 s |
| A worker first runs the job's code | 7.4 s | 9.2 s | 14.1 s |
| It has planned the job and rehearsed it, and begins a full trial | 30 s | 40 s | 59 s |
| Its first trial ends | 98 s | 129 s | 160 s |
| Its last trial ends | 682 s | 693 s | **707 s** |
| **The limit** | | | **167 s** |
| One trial's wall time: typical, 90%, and the slowest 1% | 44 s | 73 s | 139 to 315 s |
| One trial's CPU time, without collector and compiler: the same | 40 s | 54 s | 104 to 152 s |

**The gate takes 4.2 times its limit.** The limit is 20,000 trials at their floor, on 1,600 cores that do nothing else. The floor is the job's own code, its formats, Flink's operators
and making the input: 13.3 CPU-s. That comes from a profile of 0.8.0, on another machine, where a warm trial cost 45 s. Here it costs 45 s too, with the collector, so the floor was not scaled.
The network is no limit: a worker received 16 MB.

| The workers' cores | Until 90% had finished (693 s) | The first 12 s | From 12 to 100 s | From 200 to 600 s |
|---|---|---|---|---|
| Computing: trials, with their planning and rehearsal | 79.4% | 12.0% | 58.4% | 88.0% |
| Computing: the JIT compilers | 6.0% | 30.4% | 27.5% | 2.1% |
| Computing: the collector | 4.7% | 3.3% | 6.0% | 4.5% |
| Computing: the runners' other threads, the kernel and the sampler | 2.0% | 13.9% | 1.9% | 1.8% |
| Sending: the agent, with TLS and the jar's chunks, and network interrupts | 0.9% | 3.4% | 1.1% | 0.8% |
| Waiting for the disk | Under 0.05% | Under 0.05% | Under 0.05% | Under 0.05% |
| Waiting for the host's other guests (steal) | 3.2% | 7.2% | 4.9% | 2.7% |
| Idle: for the upload and the jar at the start, and with no seed left at the end | 3.8% | 29.8% | 0.2% | 0.1% |

**The tail is 14 s, or 2%.** The last 40 workers were not slower machines: their median trial took 38 s, against 40 for all. Six of the last eight began an ordinary trial of 44 to 53 s when
the seeds ran out, at about 650 s. The other two were runs of 19 s that ended early, probably copies of those. No dear seed began after 358 s. So the tail is the length of one trial, and no order of seeds can shorten it much.

## What it says

**The machines were busy, so each must be given less to do.** Coordination costs next to nothing: the cores were idle 0.1% of the time in the middle of the run, and the busiest coordinator used 1.4 of its 4 cores.

| The 707 s of a core | Seconds | What would remove it |
|---|---|---|
| The floor | 167 | |
| The rest of an ordinary trial, with the slow code of a runner's first one | 330 | A shorter path for each record |
| What the 1,291 dearest trials cost beyond the others: 90 CPU-s against 40 | 40 | Cheaper seeds without shortcuts |
| Compilers, planning and rehearsal | 50 | Warm runners, or a cache of their start |
| The collector | 33 | Less garbage |
| Idle, at the start and the end | 40 | Shorter trials |
| Steal, the agent, the kernel, rechecks and copies | 47 | |

**Wrong guesses.** The arithmetic from one machine said 550 s, which is 22% too little. I expected slow machines in the tail, since a worker's median trial ranges from 23 to 63 s. But slow workers simply took fewer seeds: 26 against 77.

**Also seen.** From 30 s to over 3 minutes the client said "Its trials stand still, so it gets few cores while others have work", of a right job. A cold start is taken for a loop. It cost nothing here, since no other run waited.

## A warm trial, beside 0.8.0

The fixes for wrong answers cost a warm full-size trial nothing that could be measured. Each figure is the mean CPU time of eight seeds, on an idle machine of 32 cores. Eight JVMs ran at once, each on one core, after one warm-up.
The two builds took turns. None of these seeds is the one in 16 that takes no shortcuts, or plays the mutants' scenes.

| CPU-s, in three rounds | 0.8.0 | `7034d515` |
|---|---|---|
| `exposure` | 36.0, 31.5, 32.8 | 32.3, 31.9, 33.7 |
| `flink-sql`, by its query | 30.7, 27.3, 28.6 | 28.6, 27.5, 29.3 |

## After the work on speed

`8e59ed6a2` took turns with 0.8.0 (`d581d6e7`) on an idle machine of 32 cores (AMD EPYC, JDK 17). There were three rounds, each with new seeds that both builds shared. No run is left out.

**A warm trial.** 32 JVMs ran at once, each pinned on a core with 3 GiB: one for each job and each of 16 consecutive seeds, from 731,000,000. Each first ran one plain seed, unmeasured.
One warm-up leaves about 2 s of compiling in each figure. On the new build the dear seed also plays the scenes. The floors are from a profile on another machine.

| CPU-s | 0.8.0 | `8e59ed6a2` | Times as fast | Floor |
|---|---|---|---|---|
| `exposure`, the mean | 46.1, 41.2, 40.7 | 26.8, 29.0, 27.7 | 1.72, 1.42, 1.47 | 13 |
| Its dear seed | 81.0, 83.6, 69.6 | 46.6, 53.6, 46.9 | 1.74, 1.56, 1.48 | |
| `flink-sql` by its query, the mean | 43.9, 38.1, 36.0 | 22.4, 22.4, 22.4 | 1.96, 1.70, 1.60 | 12 |
| Its dear seed | 47.7, 37.4, 38.8 | 27.9, 30.1, 32.7 | 1.71, 1.24, 1.19 | |

By the medians `exposure` is 1.49 times as fast, which **misses the goal of 1.6**, and costs 2.1 times its floor. The host was busiest in the first round of 0.8.0, which flatters that round.
All 96 trials of the new build passed. On 0.8.0, 6 of the 48 of `exposure` failed, and are timed all the same. The three whose findings I read had `window-reopened`, as its guard's bug gives. 0.7.0 and the other eight jobs were not timed.

**A whole commit, at one trial a core.** Each run had a new local cluster from `checks/bench/fleet`: three coordinators, and eight workers pinned on 4 cores each, with 3 GiB a runner. It ran 32 full-size trials of `exposure`, from seed 732,000,000.
The client started once the machine was quiet, or after 70 s. That was 9 s on 0.8.0. The new build's runners were still warming up on every core at 70 s, and had spent about 2,150 CPU-s, which is not counted. The run's status was read about once a second.

| Seconds from the client's start | 0.8.0 | `8e59ed6a2` | Share of the time, by medians |
|---|---|---|---|
| Half of the trials have ended | 109, 88, 88 | 51, 59, 48 | 0.58 |
| 90% | 138, 111, 93 | 55, 62, 53 | 0.50 |
| All | 159, 131, 127 | 105, 91, 76 | 0.69 |
| **The client has its verdict** | 187, 158, 129 | **195, 186, over 205** | **1.23** |
| The cores' idle share until then | 38%, 40%, 30% | 42%, 37%, 45% | |

**The goal was 0.55, and the verdict is slower than on 0.8.0.** The floor is 13 s. Every trial of the new build passed, but the run then said "rechecking" for 90 s, 95 s and over 129 s, when my limit of 205 s ended the client.
The first two runs of 0.8.0 each had a failed seed to confirm. In the third all passed, and the verdict came 2 s after the last trial.

I did not trace the cause. It looks as if the one recheck starts only late, and cold. The cores were also far busier than one recheck explains, probably with idle runners that warm up again, which would slow it on a shared machine.
It was [traced later](tail-of-a-short-run.md). A commit of 12.5 trials a core was not timed.

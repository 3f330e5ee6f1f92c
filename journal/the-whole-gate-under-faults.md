# The whole gate, on separate machines and under faults

## The question, written before the run

Does a gate of 20,000 full-size trials pass, and keep every promise, when its leader loses power, a site is cut off and a third of its workers are destroyed?

One machine cannot answer that, for three reasons:

- A killed process keeps its unsynced writes. Only a machine that loses power shows that a saved verdict was synced.
- The trials are about 200 core-hours, which is over six hours on 32 cores. A false alarm of one in 10,000 shows only at that size.
- A verdict that one machine saved must replay on another, with another processor.

## The smallest cluster that answers it

The question needs five coordinators in three sites, and enough workers that the gate ends within an hour after a third of them are gone. It does not need the firm's 400.
The trials cost the same on any number of machines, and starting a machine and copying the build to it costs about six minutes of its cores. So 60 workers of 8 cores waste 50 core-hours on the start, where 200 wasted 160.

## The answer

**Yes. All 20,000 trials passed, in 1,308 s from the command's start to its exit, and [the outside record](an-outside-record-of-0.9.0.md) broke no promise.** It is one run, of `5db6adf3`, and took 178 core-hours with its set-up.

The job was `exposure`, with 2 million events, 50,000 keys and a new jar. The five coordinators had 4 cores each, and stood two, two and one in the three sites. All machines were virtual, with AMD EPYC cores and JDK 17.
A client on a machine of its own reached every site throughout. Meanwhile it ran stub workers, readers, and a second team's small commits.

| After | What happened | No receipt for a probe | The gate's count stood | Trials a second, afterwards |
|---|---|---|---|---|
| 2 s | The run was accepted, and all 480 slots had a trial by 6 s. The first verdict came at 32 s | | | 17 |
| 164 s | The leader lost power. It was started 11 s later, and was ready 4 s after that | 1.1 s | 1.2 s | 18 |
| 370 s | The new leader's site was cut off, with two coordinators and 20 workers | 1.1 s | 1.3 s | 11 |
| 415 s | The cut was healed, and both were ready within 2 s | Under 0.5 s | Under 0.9 s | 20 |
| 603 s | 20 workers were destroyed | Under 0.5 s | Under 0.9 s | 14 |
| 1,277 s | 99% were saved | | | |

Each coordinator was offered a stub's verdict ten times a second, so the first gap is the cluster's. The second comes from reads, and includes their spacing.
Stubs had been told of 13,515 saved verdicts before the power loss, 26 of them in its last second, and every one was listed at the end. The two coordinators that were cut off served no read, and answered 525 with a 503.
Only one of five lost power, though, so this does not show that a majority had synced.

| | |
|---|---|
| CPU time of the workers' machines, for each trial | 25.0 s, with compilers, rechecks, lost trials and the second team |
| A trial's wall time: half, 90%, 99%, the slowest | 21, 31, 59 and 126 s |
| The workers' cores were idle; stolen by the host | 1.7%; 1.5% |
| Seeds that were seen on more than one worker | 368: 200 rechecks, 152 that a destroyed worker had begun, and 16 others |
| The busiest coordinator, on average | 0.55 of its 4 cores |
| A stub's report was acknowledged: half, 99% | 10 and 65 ms |
| The second team's 8 small trials, six times: a right job; a wrong one | 12 s; 24 s, as medians |
| Its 81 commits that changed nothing that is read | 1.0 s as the median, and at most 2.6 s |
| The gate's command again; with an unread resource added to the jar | 1.1 s; 1.8 s, with all 20,000 verdicts reused |

The workers' trials were read from the leader once a second, which missed 29 seeds. So the count of seeds that ran twice is a lower bound.

## Replays

Twenty seeds were replayed from the spec on a machine with an Intel Xeon, with the same release and JDK. **All twenty gave the saved outcome and both digests.**
They were the four dearest, six that workers had saved before they were destroyed, two that a destroyed worker had begun and another finished, and eight drawn ones.
On that busy machine the dear ones took 209 to 350 s, and the others 64 to 167 s. Eight seeds of the second team's runs were also replayed from the cluster's own jars.

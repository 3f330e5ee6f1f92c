# What an engineer waits for: `check` and a local run

## The problem

Beside 0.8.0, `check` took 0.66 and 0.59 of the time for `exposure` and `desk-pnl`, and a local run of 16 small trials on four cores 0.96 and 1.02. The aim for both was 0.5.
[Earlier work](new-runners.md) had looked at the JVM. This time each request and each execution was logged with its CPU time and its steps.

All figures are from a busy machine, on which everything took up to twice its usual time. Pairs ran side by side, and like runs differ by about 3%.

## The timeline

One runner of a local run, with the quick compiler, before the changes. CPU-seconds:

| | `exposure` | Steps | `desk-pnl` | Steps |
|---|---|---|---|---|
| The JVM's start | 1.8 | | 2.0 | |
| Opening the job | 5.5 | | 17.8 | |
| The rehearsal, of 2,000 events | 5.7 | 480,000 | 7.7 | 328,000 |
| The first seed, which takes no shortcuts | 5.7 | 351,000 | 8.2 | 394,000 |
| The search for scenes, unless the cache has them | 0.9 | | about 3 | |
| The scenes, of 512 to 2,000 events | 3.0 | 485,000 | 5.0 | 468,000 |
| Each later seed, of 20,000 events | 1.7 to 2.7 | 38,000 to 84,000 | 2.5 to 3.3 | about 100,000 |

The command itself, with its coordinator, took 12 more. The recheck repeats the first seed and the scenes.

The guess had been class loading. It is 14 to 15% of a runner's first trials. The surprise was in the steps: the rehearsal and the scenes are seed 0, a multiple of 16, and so fired every watermark tick of two hours for their few events.

## What was kept

| Change | Gain by itself |
|---|---|
| The rehearsal takes shortcuts. It keeps seed 0's events, and now warms the code that 15 seeds in 16 use | `exposure`'s first trial, 10.4 to 8.1 |
| A scene's quiet ticks are thinned as in other seeds. It still serializes every record and snapshot, which is where unusual values break | 3.0 to 1.5 for `exposure` |
| Opening runs `main` once. It had run again only to describe the job | `desk-pnl` opens in 15.5, from 17.5 |
| Flink's splitter of generated code remembers its answers | It was 8% of a warm small `desk-pnl`. With the three rows above, 41.8 became 37.4 for opening and five trials |
| `check` plays the scenes once. Its second trial, for the hazards of a comparison, had played them again | 7.2 to 3.4 for that trial |
| A capturing lambda is made by `new`, and not by a native call. JDK 17's quick compiler cannot inline that call, and a tick makes several | `exposure`'s seed without shortcuts, 7.5 to 6.6; other seeds 2 to 3% |
| A SQL window's buffer empties its 131,072 buckets by the page | It was 3% of a warm small `desk-pnl`. With the row above, the seed without shortcuts went from 7.5 to 6.3 |
| The history of a local run is named by the jars' chunks, and not by their unpacked content | 1.2 of the command's 12 |
| A worker's idle runner starts with three times the optimiser's thresholds, since it now serves one commit. Warmed and awaited ones keep ten times. A soak keeps the defaults, which are [9% faster after 240 trials](cold-runners.md) | Small trials 33 to 48 of `exposure`, 1.37 to 1.29; 9 to 24 of `desk-pnl`, 2.67 to 2.37. From the start, 7% and 10% |
| `replay` chooses its compiler by the trial's size, as a local run does | A small trial of `exposure` and its second execution, 43.6 to 31.7 |
| Idle runners' warm-ups play no scenes | With the rows above, and this release's other gains, a warm-up went from 86 to 63 |

Of 130 verdicts of the corpus that rest on the rehearsal or on scenes, none had another outcome or digest. A scene that fails can have another trace than before.

## What was not

| Design | Result |
|---|---|
| A class-data archive on JDK 17: the patch linked into a copy of the JDK, with the JDK's and the harness's classes of one trial | 12.7 to 12.1 for opening `exposure` and one trial, with the same digests. That is 2% of a run, for 21 s of preparing, 177 MB, and a JDK that has its `jmods`. Flink's classes were not in it |
| Keeping rewritten classes between runners | Not built. Unpacking and rewriting are 5% of a runner's first trials together |
| JDK 25 for runners | Not tried again: [it had gained nothing](new-runners.md) |
| Both compilers, with profiles that only count, and forty times the thresholds | 30.4 against 25.5, for opening and six trials |
| A young generation of 320 MiB; tenuring at once; biased locking; no compressed pointers | 23.4; 24.0; 23.7; 23.9, against 23.3 and 23.8 |
| For one small trial of `desk-pnl` in two JVMs: no preloading; no full collection for class metadata | 77.2; 80.0, against 79.7 |
| More inlining by the quick compiler; less | 26.2; 24.4 |
| Two runners or four, in the place of three | By the timeline, both are slower on four cores. Not run |
| The command's own JVM with a coordinator's later quick compiler; with only the quick one | 12.9 and 11.7; 20.8 and 20.0, against 12.5 and 11.2. Its hashing and TLS need the processor's instructions |
| A local run that uploads no jar | Not built. The default label and seeds need the content's digest anyway, so it would save about 3 of 92 |

## The result

One round on four cores, in wall seconds, with CPU-seconds in brackets. `checks/bench/small-runs` repeats it.

| | 0.8.0 | Now | Ratio |
|---|---|---|---|
| `check`, `exposure` | 18.3 (35) | 7.6 (15) | 0.41 |
| `check`, `desk-pnl` | 76.3 (117) | 23.3 (39) | 0.31; in CPU 0.33 |
| 16 small trials, `exposure` | 33.4 (108) | 26.9 (92) | 0.80 |
| 16 small trials, `desk-pnl` | 74.6 (210) | 74.0 (180), while other work shared the cores | In CPU 0.85 |

The first `check` of a contract on a machine also searches for scenes, and has no list of classes to preload. It took 11.1 and 32.2.

A warm small trial is 1.15 times as fast as on 0.8.0 for `exposure` (1.29 CPU-s against 1.48), and 1.41 times for `desk-pnl` (2.37 against 3.34). The aim of 1.5 is missed.

**The local run misses its aim, and cannot reach it by starting sooner.** Of `exposure`'s 92 CPU-s, the command takes 12, three runners' starts and rehearsals 33, and the trials themselves 47, which is 12 s on four cores and twice their cost when fully compiled.
Half of 0.8.0's time would leave about 20 CPU-s for all the rest. It needs runners that outlive the command, and a local run promises to leave no process.

## Warm-ups beside trials

A commit stopped only the warm-up of the slot that got one of its trials. So two trials on a worker of 16 cores ran beside 14 warm-ups, which took the cores that a new runner's compilers would have used.
Now all of a worker's warm-ups pause when any slot gets work, and go on where they were once it is idle again. A paused runner used no CPU in six seconds, and its whole warm-up cost 62.6 against 63.4.
A worker cannot see another worker's trials on its machine, except by the load before it begins.

# What a cold runner costs

**Problem.** A core runs 12.5 trials of a commit on a large fleet, and six in a local run. A runner that had not seen Flink paid
21 CPU-seconds in 0.4.0. It now pays about 30, which is more than six warm trials. Seeds take more ways through Flink than they did, and a
larger heap has to be touched.

Figures are for `flink-risk` on a virtual machine of 8 AMD EPYC cores with JDK 17, one run each unless several are given, with the rows
of a table side by side. The host's speed drifted by a third within the hour, so tables cannot be compared with each other.

| In a local run's runner, during its first 50 s | CPU-s |
|---|---|
| The optimising compiler | 9.1 |
| The first compiler | 4.1 |
| Touching memory | 5.3 |
| Loading and rewriting 8,500 classes | 2.8, of which rewriting is a quarter |
| The rest, by subtraction: code that still runs with its profiling | about 10 |

I had expected class loading to matter, and to share rewritten classes between runners. That could save 0.6 s, and a class-data archive about 2.
Neither was built.

## Flags do not help

A new runner's first six standard trials, and the same six again, in CPU-seconds. Thresholds are the optimising compiler's, times the default.

| | Cold | Warm |
|---|---|---|
| Thresholds ×10, as in 0.4.0 | 63.1 | 37.3 |
| ×40 | 63.6 | 37.0 |
| Half the inlining again | 61.0 | 42.1 |
| Inlining six levels deep | 65.1 | 34.9 |
| No uncommon traps | 64.4 | 41.4 |
| No loop optimisations | 61.2 | 37.0 |
| The first compiler five times later, with less inlining | 65.0 | 39.4 |
| Only the first compiler | 88.0 | 70.7 |

In a second round, waiting for the compiler (`-Xbatch`) gave 57.6 against 57.2, and six mixtures of these flags 56.7 to 59.9. What is not spent compiling
is spent in slower code.

## Fewer runners than cores does not help either

Each runner compiles for itself, so six runners on eight cores should do less work, with the compilers on the spare cores. A model said 12% sooner,
and `e96bebaf` chose the number by it. It was removed:

| `tidemark run`, seconds | A runner a core | Three for four cores |
|---|---|---|
| 48 trials on 8 cores, one after the other | 80.3; 74.9 | 76.2; 79.2 (profiled) |
| 24 trials on 4 cores each, side by side | 71.9 | 72.0 |

It used 5 to 15% less CPU time, and left that idle.

## Several trials in one JVM

I took this for the one design that would remove most of the cost, since a machine would compile once. It was built far enough to time
(the commit "Try several trials at once in one JVM", reverted by the next): each thread has its own world, static state and copy of the job and
its libraries, and all share the JDK, Flink and the harness. Six standard trials a core, in seconds from the start, with the first two rows side by side:

| | From cold | CPU-s a core | A second commit | The same again |
|---|---|---|---|---|
| Four JVMs on 4 cores | 43.3 to 45.3 | 44 | 19.4 to 26.6 | 18.5 to 22.6 |
| One JVM of four threads on 4 cores | 43.0 | 38.1 | 28.9 | 23.6 |
| One of eight on 8 cores | 39.8 | 32.6 | 26.1 | 24.4 |

It saves CPU time and hardly any time. Threads wait for the one that loads a class, and for the compiler, which is no sooner done for having more
callers. Each still loads and compiles its own Avro, Jackson and connector. My guess for the slower warm trials is that Flink's calls into four copies of a job are all
megamorphic; I did not profile it. Even this much needed a lock around `main`, since Flink numbers its operators in a static field. Zones, locales, properties and
the JDK's registries were still shared, and one runaway trial would have ended its neighbours. So I stopped.

## A class-data archive

`--patch-module` turns sharing off, so it would need a runtime image with the patch linked in. To see what that could gain, I ran without the patch,
with an archive of all that 16 trials load (39 MB, 25 s to make) and with none. Four JVMs each, in CPU-seconds:

| | Start, open and one small trial | Six standard trials after that |
|---|---|---|
| No archive | 9.9 to 10.3 | 36.8 to 37.3 |
| An archive | 8.5 to 8.6 | 36.7 to 37.9 |

That is 3%, for an image and an archive for each JDK and release of Flink, which a blank CI machine would have to make first. Not built.

## Flags again, measured better

Like JVMs had differed by up to 17%, since some virtual cores are slower than others. With each JVM held to one core, and all moved on to the next
every 0.4 s, they differ by 1 to 2%. A new runner's first six trials of `flink-risk`, against a local run's flags in the same round:

| | |
|---|---|
| `FreqInlineSize=60`, `InlineSmallCode=500` | −5%, and +11% for the next six |
| No loop optimisations; thresholds ×40; `C1MaxInlineSize=12` with fewer type profiles | −3%; −3%; −2% |
| All four | +1% |
| Less inlining in both compilers, on `flink-risk`; `flink-visits`; `reference`; `flink-json` | −9%; −3%; −2%; +5% |
| A fixed young generation of 384 or 256 MiB; tenuring at once; no huge pages | +1%; +3%; −1%; 0 |
| The first compiler four times later; with less or more profiling while the second is busy | +1%; 0; 0 |
| No verification and no sweeping of code; no uncommon traps | 0; +5% |

Nothing helps every job, so nothing changed. Deoptimisation is not the cause either: of 1,356 optimised methods 134 were thrown away.
Nor does a seed without shortcuts slow the others down, so sending those to one runner would save only their own 3 s of compiling.

In a local run of 48 trials on 8 cores, the runners had opened the job after 6.5 s. Each one's first trial took 15 to 16 s and the later ones 3 to 6.6.
Cores stood idle for about 3 s at the end of those 52. So scheduling has little left to give: the run costs what its JVMs cost.

## So workers pay while they are idle

A new runner warms up on the commits that passed last on its cluster, cut down to 50,000 events. That is better than an example: the release of Flink is the
right one, the libraries stay loaded for the next commit, and the jar's chunks are there. Only commits that passed are taken, since one that loops would hold
the runner. Until there is one, workers take the examples.

| Warm-up trials | Their cost | The next 8 standard trials, of a new commit | The same 8 again |
|---|---|---|---|
| 8 | 26.7 | 49.3 | 41.2 |
| **32** | 48.1 | 43.8 | 37.2 |
| 120 | 96.3 | 44.0 | 37.8 |

That was with ten times the thresholds. With the defaults, which workers have now, the code that sets a trial up goes on reaching the optimiser, at a cost for each trial
that falls with the number of trials so far, whatever their size. CPU-seconds for commits of 12 standard trials, two runners each:

| Small trials first | Their cost | First commit | Second | Third | Fourth | The last again |
|---|---|---|---|---|---|---|
| 32 | 58, 56 | 57.4, 60.3 | 52.3, 52.3 | 48.8, 45.5 | 48.2, 49.9 | 43.9, 46.1 |
| 32, thresholds ×10, one runner | 47 | 58.7 | 52.6 | 48.5 | 45.8 | 39.6 |
| 256 | 139, 136 | 48.5, 51.4 | 44.9, 42.8 | | | 42.9, 48.5 |
| 256, tenuring at once | 149, 145 | 47.5, 47.3 | 41.9, 48.8 | | | 45.9, 44.3 |

So what looked like the price of a new commit was mostly an unfinished warm-up. After a long one, compiling for a new commit takes about 1 s, and its classes
need not be kept across commits. Workers now run 160, which I chose between these two and did not time. Tenuring at once adds 35 ms of collecting to each small trial, and was not taken.

Opening a new commit in a warm runner took 0.15 s with a jar of 100 MB. A third of that was reading the connectors' classes to choose a release of Flink, which is
now remembered by each class's checksum.

## Thresholds, and the small trial

A small trial is mostly code that runs some sixty times a trial, in starting tasks and taking checkpoints. At ten times the thresholds it is never optimised.
240 small trials after 240, in CPU-seconds:

| Thresholds | The first 240 | Each later one |
|---|---|---|
| 0.4.0 | 130 | 0.323 |
| ×10 | 135 | 0.328 |
| ×3 | 134 | 0.285 |
| **×1** | 132 | 0.260 |
| ×0.3 | 132 | 0.262 |
| ×1, half the inlining | 123 | 0.273 |
| ×1, no huge pages | 141 | 0.277 |
| Only the first compiler | 153 | 0.545 |

That is a trade-off, since the compiler then works through a worker's first few hundred trials. After the 32 warm-up trials, three runners each:

| Thresholds | The first commit's 12 standard trials | The same 12 again |
|---|---|---|
| ×10 | 55.5, 56.6, 58.2 | 52.2, 53.0, 56.0 |
| ×1 | 55.9, 59.0, 60.1 | 48.2, 51.8, 54.7 |

So a worker's runners, which last for thousands of trials, have the defaults, and lose about 3% on their first commit. A local run keeps ×10 unless each runner has
250 trials before it: from cold, eight standard trials cost 70 CPU-s with a local run's flags and 80 with a worker's.

Starting tasks was 34% of a small trial and Java deserialization 11%. Flink reads a chain's edges from its configuration several times in each task, and
the host now reads them once a trial. Functions, selectors and serializers are still deserialized for each task, as a job may depend on that.
Planning was 5%, not the large share that I had expected, and is mostly the job's `main`, which must run in each trial. It was left alone. The rest is flat: no method has 2%.

### Further tries on the small trial

Each against the same build without it, with equal digests. Trials 241 to 400 or so, since a seventh of a small trial is still the compiler's by then.

| Design | `flink-risk` | `flink-json` | `flink-visits` | Kept |
|---|---|---|---|---|
| Each operator's snapshot is described once, not three times, and no producer makes an exception in advance | −5% | not run | not run | yes |
| Operators and serializers are copied from a serial form without descriptions of classes ("Try copying operators without their classes' descriptions") | −4% | −4% | 0 | no |
| Biased locking, for serialization's synchronized streams, with a young generation of 256 MiB | +6%, all of it collecting | | | no |
| A third of the thresholds, with no loop optimisations | +2% | | | no |
| Inlining the commonest receiver of a megamorphic call | 0 | | | no |

The second needs the object to be written once more than a real task's is. A function whose `readObject` fills a field that cannot be written would then
fail here and not in production, which 4% does not pay for.

| A small trial of `flink-risk`, trials 201 to 300 | |
|---|---|
| Starting tasks: Flink's chains, state backends and the job's `open` | 24% |
| Of which Java deserialization | about 8% |
| The compilers | 15% |
| Running `main` and planning | 6% |
| Finishing snapshots | 5% |
| Watching the job's static objects | 4% |
| The oracle | 3% |
| Records, parcels, watermarks and barriers, by subtraction | about 43% |

To halve it, a trial would have to start fewer tasks or take fewer checkpoints, and that is what it tests.

## Result

Against 0.4.0, side by side, with the faster state and records of the same release. Both targets are missed.

| | 0.4.0 | Now | Target |
|---|---|---|---|
| A small trial of `flink-risk`, CPU-s | 0.447, 0.444 | 0.303, 0.305: 0.68× | 0.6× |
| Of `flink-json`; of `flink-visits` | 0.236; 0.301 | 0.182: 0.77×; 0.256: 0.85× | |
| `tidemark run` of 24 standard trials on 4 cores, cold, s | 77.4, 93.9 | 70.5, 70.6: 0.91× and 0.75× | 0.55× |

After the further tries, and with more checks in every trial, three runs each:

| | 0.4.0 | Now | Ratio |
|---|---|---|---|
| A small trial of `flink-risk`, CPU-s | 0.348, 0.327, 0.321 | 0.265, 0.243, 0.242 | 0.74 to 0.76 |
| `tidemark run` of 48 standard trials on 8 cores, cold, alternating, s | 72.2, 61.3, 70.0 | 59.1, 57.6, 55.9 | 0.80 to 0.94 |

I had hoped that small trials would leave the young generation small. Over hundreds of them it grows as for standard ones, to 2 GiB resident.

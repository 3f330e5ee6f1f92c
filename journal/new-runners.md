# What a new runner costs, and what was taken off it

## The problem

No runner may serve two commits, so each core pays for a new JVM at each commit: 57 to 68 CPU-s on 0.8.0, for full-size trials. That decides the wait on a large fleet, and nearly all of a local run or a `check`.

The figures below are CPU-seconds of JVMs that ran side by side on a busy machine, unless they say otherwise. Like runs differ by about 3%.

## Where it goes

A profile of a runner with the quick compiler, from its start to the end of its third small trial, after [libraries lost their counters](stack-depth-without-counters.md):

| Share | `exposure` | `desk-pnl` |
|---|---|---|
| Running code, most of it for the first time | 61% | 58% |
| The compiler | 15% | 14% |
| Reading, rewriting, defining, verifying and linking classes | 19% | 20%, of which PostgreSQL's archive was a part |

No method has more than 4%. So nothing but doing the work earlier, or elsewhere, removes much of it.

## On a worker

The measure is `exposure`, from opening it to the end of its third trial of 200,000 events. About 16 s of that are the trials' warm cost. One round, on a very busy machine.

| Runner | CPU-s | Its warm-up |
|---|---|---|
| Cold | 51.7 | |
| No optimising compiler for the rewriter and the planner | 52.5 | |
| That, on JDK 25 | 50.4 | |
| Warmed up on `flink-desks` | 37.5 | 58 |
| On `flink-risk` | 33.7 | 29 |
| On both, with the compiler's default thresholds | 36.4 | 73 |
| **On both and `flink-sql`** | **30.1** | 85 |

So idle runners warm up on all three, with fewer trials than here, and keep the high thresholds. Their later trials were no slower than a cold runner's, so the examples' type profiles did no harm that showed.

- **When.** A warm-up costs each core 79 CPU-s on the busy machine, and leaves 1.3 GB resident. It waits until the worker has been idle for three seconds and the machine is less than half busy, so that it never delays another worker's trials.
- **The last commit's runner** waits beside the new one if there is room, and is preferred if that commit comes back.
- **A commit that comes meanwhile** cancels the warm-up at its next step. Only the opening of an example cannot be cut short.
- **A warmed runner counts as used,** so clean rechecks stay cold, and a trial that wrecks it gets a second try.

The two rows for the compiler and for JDK 25 had gained 10% and 15% on 0.8.0. Much of that may have been the parsing of libraries for their counters, which is gone. They were tried again on `desk-pnl`, with three trials of 100,000 events:

| Runner | CPU-s, twice each |
|---|---|
| Cold | 72.9, 73.5 |
| No optimising compiler for the rewriter and the planner | 69.6, 69.7 |
| JDK 25 | 75.0, 75.6 |

The first was taken. It is set as a limit of one node for those methods, which needs no file of directives, and gained 4% in a round of its own. JDK 25 was not. A worker still runs on whichever JDK starts it, since a job's rows may depend on the JDK.

**What is left.** A clean recheck still pays the whole cold cost. On a lone worker it runs last: with two small trials on two warmed runners, the trials took 16 s and the recheck 31 s more.

### The heap

The collector made a full collection each time that the old generation grew, and the young one could take half of the heap. Now the young one has at most a third, and the old one is twice that from the start.

| `exposure`, seed 16 at full size, from a new JVM | CPU-s | Of which collecting |
|---|---|---|
| 0.8.0's flags | 116.6 | 19.1 |
| Young 1 GiB and old 2 GiB, both fixed | 105.8 | 8.9 |
| Young growing to 768 MiB, old 2.25 GiB from the start | 108.9 | 10.4 |

The young generation still grows from 128 MiB, so that runners of small jobs stay small. The serial collector was better on that seed and worse on the plain ones.

## On a developer's machine

| Change | Gain by itself |
|---|---|
| `check` and `init` use one runner with the quick compiler | It was two or three runners |
| `check` opens its specs in one sandbox, and takes the hazards from its trial instead of repeating it | Not timed by itself |
| PostgreSQL is packed with gzip when the release is built | Unpacking fell from 3.5 to 0.45 s. A copy that runners share would need a folder that isolated runners may trust, to save that last part |
| Spare cores load and link the classes that the last runner needed | `check` went from 14.3 to 12.0 s of wall time for `exposure`, and from 43.3 to 39.5 for `desk-pnl`, with no more CPU. The first runner of a cache has no list yet |
| A larger table of symbols | 1 to 2% |
| A third of the quick compiler's thresholds | 2 to 6% |
| `Reference.refersTo` without a native call | It was 4 to 6% of a small trial's samples, and is gone from the profile |
| Runners rehearse while a local run is still being submitted | Not timed by itself |
| A short local run starts a runner for every two cores | Part of the last row below |

| No gain, for three small trials of `exposure` | CPU-s, against 22.5 and 23.2 |
|---|---|
| JDK 25 | 23.5, 24.1 |
| Five times the quick compiler's thresholds | 24.3, 24.8 |
| Less inlining | 22.8, 23.1 |
| No verification, which a job's classes need | 21.2, 21.7 |

Class-data sharing and an AOT cache for runners were not built. The JVM turns both off under `--patch-module`, so each machine would first have to link a copy of its JDK. They could save about the last row of the first table, of which preloading already hides a part where cores are spare.

## The result, beside 0.8.0

Wall seconds on an idle machine, in three alternating rounds. The five commands ran at once, each on cores of its own.

| | Cores | 0.8.0 | Now | Ratio of medians |
|---|---|---|---|---|
| `check`, `exposure` | 4 | 19.5, 16.7, 16.5 | 11.1, 10.8, 11.0 | 0.66 |
| `check`, `desk-pnl` | 4 | 56.0, 56.2, 52.6 | 32.9, 35.5, 30.6 | 0.59 |
| 16 small trials, `exposure` | 4 | 26.9, 25.6, 27.3 | 25.9, 27.8, 23.1 | 0.96 |
| 16 small trials, `desk-pnl` | 4 | 44.4, 46.5, 46.8 | 49.7, 47.4, 42.4 | 1.02 |
| 16 small trials, `exposure` | 16 | 24.2, 22.4, 24.5 | 18.2, 18.3, 16.7 | 0.75, for 1.8 times the CPU |

**The aim of 0.5 is missed.** This release also does more in each: it searches and plays the scenes of the contract's mutants. On four cores a local run is bound by CPU. On the busy machine, three runners took 17 s each to start, the trials about 30 s, and the command with its coordinator 13 s.
Halving that needs a runner that outlives the command, as a build daemon does. That was not built.

[Later work](small-runs.md) brought `check` under half, and the local run to about 0.8.

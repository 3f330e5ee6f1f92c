# The figures of 0.4.0

What 0.4.0 and the builds before it cost, and how that was measured. [Performance](../docs/performance.md) has today's figures.
Commands are those of 0.4.0, whose runners had 512 MiB of heap. Its `bench/` is now `checks/bench/`.

Three lessons outlast the numbers:

- **Only figures taken side by side compare.** The same code differs by a third from one hour to the next, so each fleet has its own ideal.
- **The number of warm-ups can decide a target.** The tenfold trial and the small trial each met theirs with one number and missed it with another.
- **An estimate from half the cores was wrong.** This page expected 72 s for the Flink job on 1,600 cores. It took 97 to 102 s.

## Per trial

CPU time is the whole process's, with the oracle, lineage, Avro, the trace, the collector and the compilers. The figures
are from an otherwise idle virtual machine with 32 AMD EPYC cores, on JDK 17. They are at `9b30a96`, alternating with 0.3.0.
Runs of the same code differ by up to a third, and more when the host is busy.

`bench/compare reference` prints both sides in one run. The figures come from its parts. The standard trial ran beside the two large
ones [below](#memory), and the small trials beside the paced MiniCluster. The other MiniClusters, and 0.3.0's small trials, ran alone.

```sh
./mvnw -Dquick package
SMALL='workload.events=20000 workload.keys=500'
bench/per-trial reference 50 20                  # warm-ups, trials
bench/per-trial reference 1000 1000 $SMALL
bench/per-trial reference 4000 1000 $SMALL
bench/minicluster tuned 5 10
bench/minicluster tuned-paced 100 40 $SMALL
bench/minicluster tuned 150 50 $SMALL
bench/per-trial reference 14 8                   # one core
RUNNERS=32 bench/per-trial reference 14 8        # all cores
LOOP='BEGIN { for (i = 0; i < 1e8; i++) sum += i }'
time awk "$LOOP"; time (for i in $(seq 32); do awk "$LOOP" & done; wait)
bench/shapes together
```

| CPU-seconds per warm trial, three runs | Standard | Small |
|---|---|---|
| Reference pipeline | 0.85, 0.85, 0.86 | 0.023, 0.025, 0.026 |
| 0.3.0 | 1.07, 1.11, 1.07 | 0.028, 0.031, 0.030 |
| `v0.1.0`, before any tuning, after 8 warm-ups on another day | 1.96, 2.09, 2.12 | |
| A hand-tuned job of the same shape on a reused MiniCluster | 15.0, 13.4, 13.6 | 1.11, 1.16, 1.05 |
| Ratio of the medians, and of the worst run | **16.0×** less, 15.8× | **45×** less, 40× |
| Target | 15×, met | 50×, missed |

The standard ratio's margin is within the noise: [other runs](minicluster-baseline.md#both-jobs-beside-the-reference-pipeline) gave 14 to 18×.
The MiniCluster's job decodes no Avro and checks nothing. At small size it is held to a trial's 20 checkpoints and two
crashes. Left alone it takes one or two checkpoints and 0.85, 0.71 and 0.74 s, which makes the ratio 30×. After 4,000 warm-ups
instead of 1,000, a small trial takes 0.031 (the host was busy), 0.020 and 0.022 s. That is 36, 58 and 49× less than the
paced job, or 51× by the medians, and 34× less than the other.

**With all 32 cores busy,** at `db34838`, a trial takes 1.44, 1.34 and 1.27 s of wall time, against 0.85, 0.84 and 0.78 s alone.
That is 59, 63 and 61% of cores × one core's throughput, so the target of 80% is missed. This machine cannot show 80%: the `awk` loop,
which fits the first-level cache, reached 75, 61 and 61% in the same runs, by its slowest copy. Its cores act like halves of 16.
[Machines of four cores](#per-commit) reach 95% or more.

### Where the time goes

Shares of a warm process's samples, from async-profiler on a busy machine, for 0.3.0. No method has more than 4%. The
[journal](columns-and-cache-misses.md) has each design that was tried.

| | Standard | Small |
|---|---|---|
| Pipeline (`toolkit` and the example) | 34% | 18% |
| Oracle, with making events again and decoding rows | 32% | 21% |
| Making and encoding records | 8% | 6% |
| Simulator, engine, store and digests | 15% | 34% |
| Resetting static state, and parsing schemas again | 1% | 14% |
| Collector | 7% | 1% |
| Compilers | 3% | 3% |

A small trial still spans two simulated hours, with as many windows, checkpoints and restarts, so about half of its cost is fixed.
The [journal](small-trials.md) has that profile.

### Shapes

Medians of three runs at `bcaff16`, with all shapes at once and ten trials after ten of warm-up. Each has 2 million events. The
target is at most twice the standard's cost per event and committed row.

| Shape | CPU-s | Rows | ns per event and row | Against the standard |
|---|---|---|---|---|
| Standard | 1.09 | 712,000 | 401 | |
| Uniform keys | 1.45 | 1,661,000 | 395 | 1.0 |
| Zipf 1.5 | 0.81 | 145,000 | 376 | 0.9 |
| One key has half the events | 1.19 | 919,000 | 406 | 1.0 |
| A third of the events late | 1.84 | 1,144,000 | 585 | 1.5 |
| Parallelism 1 | 1.07 | 712,000 | 393 | 1.0 |
| Parallelism 16 | 1.29 | 712,000 | 476 | 1.2 |
| Sliding windows, interval join | 1.55 | 52,000 | 757 | 1.9 |
| Sessions, string keys | 2.33 | 535,000 | 918 | **2.3, missed** |

Ten warm-ups leave the standard trial dearer than fifty do, which flatters these ratios. On a newer, busy machine, sliding windows cost
2.3 times the standard and sessions 3.2, both misses. The [journal](groups-of-events.md#shapes-that-fell-behind) has their profile.

## Flink

`examples/flink-risk` in Tidemark, against the same jar and input on a tuned, reused MiniCluster with a real Kafka
broker. The MiniCluster's figure leaves out the broker, making the input and checking the output. Tidemark's includes
all three, and the one seed in 16 that takes no [shortcuts](../docs/flink.md#shortcuts).

`bench/compare flink-risk` prints both sides in one run. The figures below come from its parts, with fewer warm-ups:

```sh
SMALL='workload.events=20000 workload.keys=500'
bench/per-trial flink-risk 4 16                  # warm-ups, trials
bench/per-trial flink-risk 240 240 $SMALL
bench/minicluster flink-risk 3 4
bench/minicluster flink-risk 70 30 $SMALL
bench/minicluster flink-risk-paced 24 12 $SMALL
COMMITS=true bench/per-trial flink-risk 2 13     # commits, trials of each
bench/per-trial flink-risk 3 4                   # one core
RUNNERS=32 bench/per-trial flink-risk 3 4        # all cores
```

They were taken at `7d78361`, alternating with 0.3.0, on 32 AMD EPYC cores with JDK 17. The standard MiniCluster and
the 32 runners each had the machine to themselves. The others ran at the same time, six of them, against two for 0.3.0.

| CPU-seconds per warm trial, three runs | Standard | Small |
|---|---|---|
| Tidemark | 5.54, 5.52, 6.00 | 0.255, 0.248, 0.270 |
| Tidemark 0.3.0 | 5.34, 5.30, 5.32 | 0.250, 0.244, 0.239 |
| MiniCluster | 23.0, 23.2, 20.2 | 1.28, 1.26, 1.46 |
| Ratio of the medians, and of the worst run | **4.1×** less, 3.4× | **5.0×** less, 5.0× |
| Target | 2×, aiming at 3×: met | 4×: met |
| MiniCluster held to 20 checkpoints and two restores | | 2.37, 2.34, 2.49: **9.3×** |

Left alone, the MiniCluster's job takes 12 checkpoints at standard size and two at small size, where a trial takes 20.

A runner keeps Flink and a jar's unchanged libraries compiled, so a new jar costs little more than its trials:

| 13 standard trials | CPU-seconds, three runs |
|---|---|
| In a new runner, from the start of its JVM | 83, 84, 90 |
| The next commit in that runner | 61, 63, 67 |
| The same trials once more, warm | 55, 56, 56 |

**With all 32 cores busy,** a trial with shortcuts takes 7.0 to 7.3 CPU-seconds, and 7.8, 7.6 and 7.4 s of wall time against
5.4, 5.4 and 5.9 s on one core. That is 70, 70 and 80% of cores × one core's throughput, so the target of 80% is missed, and
the one core had five other measurements beside it, which flatters the share. A trial allocates
over 2 GB, and the cores share 32 MiB of third-level cache. Four of five [machines of four cores](#per-commit) reach 90% or more.

Medians of three runs of `bench/flink-shapes together` at `db34838`, with seeds that take the shortcuts:

| Shape | CPU-s | Rows | ns per event and row | Against the standard |
|---|---|---|---|---|
| Standard | 4.5 | 713,000 | 1,671 | |
| Uniform keys | 7.7 | 1,664,000 | 2,100 | 1.3 |
| Zipf 1.5 | 2.6 | 145,000 | 1,221 | 0.7 |
| One key has half the events | 5.1 | 920,000 | 1,762 | 1.1 |
| A third of the events late | 6.0 | 1,145,000 | 1,918 | 1.1 |
| Parallelism 1 | 4.1 | 713,000 | 1,519 | 0.9 |
| Parallelism 16 | 7.4 | 713,000 | 2,733 | 1.6 |

Other kinds of window and string keys were not measured on Flink. The [journal](flink-per-trial.md) has the profile.

## Memory

In 512 MiB of heap, at `9b30a96`, on the machine [above](#per-trial). Each of three runs had these at once:

```sh
bench/per-trial reference 50 20
bench/per-trial reference 1 4 workload.events=20000000 workload.keys=500000
bench/per-trial sliding 2 3 pipeline.options.lateness=24h contract.window.lateness=24h \
  workload.late=33% workload.too-late=0% 'workload.skew=hot 50%'
```

| Trial | Verdict | CPU-s | Peak resident |
|---|---|---|---|
| Standard | pass | 0.85, 0.85, 0.86 | 600 MiB |
| Ten times the events and keys | pass | 10.6, 10.9, 10.3 | 602 MiB |
| Sliding windows with a day of lateness, a third of the events late, one very hot key | pass | 4.6, 4.3, 4.5 | 603 MiB |

The tenfold trial costs **12.5, 12.8 and 12.0 times** the standard, so the target of 12 is missed.
In 0.3.0 it cost 15.3, 15.8 and 14.2 s, or 13.2 to 14.3 times. An extra measurement, chosen after that miss, warmed it with as many
events as the standard (`reference 5 6`, at `bcaff16`): 10.5, 8.7 and 9.1 s beside 0.97, 0.78 and 0.80, or 10.8, 11.1 and 11.3 times.
What it pays beyond ten times is full collections, spilling, and
tables that fit no cache. The last trial costs seven times the standard per event and row.

`bench/oracle-size EXAMPLE SEEDS [path=value]...` walks a trial's objects after each checkpoint. The peaks, in MiB:

| Trial | Oracle | Lineage outside it | Whole trial |
|---|---|---|---|
| Standard, `reference`, 4 seeds | 26 to 30 | 1 to 2, and a long in each of the pipeline's panes and partners | 42 to 51 |
| Standard, `flink-risk`, 4 seeds | 26 to 31 | 4 to 5 | 63 to 73 |
| Ten times the events and keys | 105 | | 293 |
| `workload.events=8000000 faults.checkpoints=1 faults.search=none` | 87 | | 188 |
| `workload.events=6000000 workload.inputs.limits.share=60%` | 62 | | 311 |
| `sessions`, `workload.events=6000000 workload.keys=1000000` | 53 | | 165 |

With `limits.share=60%`, 5 seeds of 12 run out of the 512 MiB heap, in the pipeline's own join state. They are inconclusive.

## Per commit

The clock runs from before `tidemark run` starts until it exits with the verdict. Every jar has 100 MB in 40,000 entries
that no node has seen. Trials are standard ones, 25 for each core. *Ideal* is warm CPU per trial × trials ÷ live cores.

The figures are from `de1cd6b`, on virtual AMD EPYC machines with JDK 17: workers of 2 cores, and five coordinators and a
client of 4. Their traffic goes through tunnels that use their own cores. The slowest core is 2.6 times slower than the
fastest, and all slowed by 40% in the hour of these runs, so each size has its own ideal. Every run of that commit is here.
In this table's runs, every seed passed, with a trace of its own.

| Pipeline | Workers | Trials | Seconds | Warm CPU-s a trial | Ideal | Target | |
|---|---|---|---|---|---|---|---|
| Reference | 10 | 500 | 20.4\*, 18.0, 18.1 | 0.51 | 12.7 | ideal + 15 = 27.7 | Met |
| Reference | 50 | 2,500 | 19.8\*, 18.2, 18.1 | 0.49 | 12.4 | 27.4 | Met |
| Reference, after a burst | 50 | 2,500 | 21.6 | 0.60 | 15.0 | 30.0 | Met |
| Reference, 100 a core | 50 | 10,000 | 78.2 | 0.68 | 68.1 | 83.1 | Met |
| Reference | **400** | **20,000** | **31.2\*, 27.3, 27.1** | 0.70 | 17.5 | 32.5 | Met |
| Flink | 10 | 500 | 82.1 | 2.89 | 72.3 | 1.25 × ideal + 15 = 105 | Met |
| Flink | **400** | **20,000** | **126.9** | 4.38 | 110 | 152 | Met |
| Reference, with faults | 50 | 2,500 | 19.2 | 0.49 | 13.0 | 1.25 × ideal + 15 = 31.2 | Met |
| Reference, with faults | 400 | 20,000 | 31.1 | 0.70 | 18.1 | 37.6 | Met |
| Flink, with faults | 400 | 20,000 | 133.7 | 4.38 | 113 | 157 | Met |

\* The first commit that most of those workers saw.

*With faults,* 4 of 400 workers get a tenth of their time throughout, and the leader and 20 more are frozen half-way, with
their connections open. Of 50 it is 1 and 3. Warm CPU per trial is the harmonic mean over every core of the same machines, all
busy at once, for 16 trials after 20. For Flink on 400 it is from 60 of them, after 12 warm-ups. Most of the 400 gave 4.56 s
after 4, which would be the easier target.

| Also measured | Result | Target |
|---|---|---|
| First failure of a commit with `gap-loss` saved | 400 workers: 5.8 s, and 11.4 s for Flink. 50 workers: 4.3 and 7.3 s | 10 s; 30 s |
| Copies of a jar sent by coordinators, most of them to each other | 3.8 to 5.0, for any number of workers. Not counted with faults | 10 |
| Throughput of a 4-core machine, the design's worker, with all cores busy, against 4 × one core's. Five machines, once each | Reference 95, 96, 98, 98 and 127%, the last after a slow run alone. Flink **74**, 90, 91, 95 and 99% | 80% |

The design's 1,600 cores were not measured. If the overheads stay and the trials halve, they give about 18 s and 72 s.
No earlier release was run on several machines, and neither was a MiniCluster.

### A burst

Forty commits of 2,500 reference trials each, on 50 workers, and a run of 200 trials once all are accepted. All passed.
The machines' speed drifts while the queue drains, so the ratio depends on when the warm cost is taken. For the second burst,
ten more machines measured it throughout.

| | First | Second, on new workers | Target |
|---|---|---|---|
| The 200 trials | 7.5 s | 10.8 s | 30 s: met |
| The queue drains in | 629 s | 782 s | |
| Against ideal, by the cost before | 1.26 (0.50 s) | 1.20 (0.65 s) | |
| By the cost after | 1.04 (0.61 s) | 1.15 (0.68 s) | |
| By the cost on the ten machines meanwhile | | **1.23** (0.64 s) | 1.2: **missed**, narrowly |

The commits end one after another. The first few have not waited, so each takes the whole fleet, and every core pays for
fetching and compiling each: in the second burst the fourth ended after 108 s, where 1.25 × ideal + 15 s is 95. The
[journal](four-hundred-machines.md) has the profile.

### Where a commit's time goes

Seconds, on 400 workers. Every run reports its own phases.

| | Reference, first | Reference, third | Flink |
|---|---|---|---|
| Starting the command | 0.7 | 0.5 | 0.5 |
| Upload, until a majority has fsynced it | 2.5 | 1.9 | 2.1 |
| Queue | 0.0 | 0.0 | 0.0 |
| Distribution, until the first worker has the jar | 3.9 | 2.2 | 2.9 |
| Running, until the last seed is leased | 22.9 | 21.2 | 115.3 |
| Tail | 1.1 | 1.3 | 6.0 |
| A trial's mean wall time, with the compiling of the new jar | 0.87 | 0.82 | 4.62 |

The figures above come from `bench/node`, `bench/commit` and `bench/burst`, started on each machine by other
means. `bench/fleet` itself was run only with `local:` hosts. It freezes nodes by the clock and restarts them, where
these runs froze them at half the verdicts and woke them afterwards.

On an idle 32-core machine, after `tidemark prepare`, `tidemark run` of 100 small trials with no cluster running took 3.5 to
3.9 s in six runs (target 5). On three cores of a busy one it took 8 s, and `tidemark status` took 0.66 s at the median
and 0.95 s at worst (target 0.7).

## Coordinators

With synthetic verdicts, 1 GiB of heap and TLS, on a shared 32-core machine.

| Benchmark and arguments | Result |
|---|---|
| On 0.3.0, 50 million written straight into the state as from 400 workers, and restored on 3 coordinators that share 6 cores with the same load, of 21,000 verdicts a second | 97 bytes a verdict, and 0.5 GB of log. A killed leader is ready again in 3.3 and 4.0 s, and a blank node in 36 s. With all killed, the cluster serves in 3.9 s |
| `ReportLoad 1000 22000 200`: 3 coordinators, 1,000 stub workers, alone on a 32-core virtual machine, three runs at `9b30a96` | 21,650 verdicts a second in each, against a target of 20,000. Acknowledged in 10 to 12 ms at the median, and in 88, 53 and **108** ms at p99, so one run missed the target of 100. Alternating with these, 0.3.0 took 55, 99 and 97 ms. An earlier build took 107, 93 and 112 ms, and one on a busy host 207 to 431 |
| `FleetLoad 50 1 burst`: 50 stub workers that sleep through their trials | 40 commits drain in 1.05 × ideal, and 200 trials behind them take 6.3 s |
| `JarLoad 100 4`: 5 coordinators, 100 MB in 40,000 entries | A new jar is accepted in 3.5 s cold and 2.2 s warm; one with a changed class, in 0.5 s |
| `JarLoad 4 400`: 5 coordinators, 4 MB, 400 workers' caches in one JVM | Coordinators send 4.8 copies of a new jar, four fifths of that to each other |

The last three rows are from before 0.4.0, at a load average of 20 to 160.

## The log alone

The first four rows are from the build that became 0.3.0.
Processes with 256 MiB heaps on loopback without TLS, sharing one disk of a busy 32-core machine, and 2
of its cores for the first four rows and 4 for the rest, which are from 0.2.0. The leader keeps 16 commands of 10 kB in flight. The state is a counter, not RocksDB.

| Drill | Arguments | Result |
|---|---|---|
| Launch of a group of one to its first save, 7 times | `start 1 7` | median 0.95 s, worst 1.34 s |
| Leader killed to next save, 3 nodes, 15 times | `kill 3 15` | median 1.11 s, worst 1.44 s |
| Leader frozen to next save, 3 nodes, 10 times | `freeze 3 10` | median 0.88 s, worst 1.21 s |
| The same, 5 nodes, 30 times | `freeze 5 30` | median 0.68 s, worst 1.20 s |
| A node paused for 70 s, and needed for the majority just after | `pause 3 70` | saving after 4.3 s; it first had to catch up |
| A blank node refilled with 4 GiB under load | `refill 3 4` | 22 s |
| The leader's log writes refused by the kernel | `disk 3 4` | it exits after 64 ms |

## A runner over many commits

`bench/many-commits flink-risk 300` read one runner's `RssAnon`, on Linux with JDK 17, at `02888f6`, before 0.3.0:

| After commit | 10 | 50 | 100 | 150 | 200 | 250 | 300 |
|---|---|---|---|---|---|---|---|
| MiB | 341 | 349 | 356 | 358 | 358 | 360 | 360 |

## Storage and reports under stub load

**Measured on 0.4.0,** with stub workers and synthetic verdicts. Three coordinators, each a process with 1 GiB of heap and TLS, shared one
disk with the load generator on a virtual machine of 32 cores.

| Benchmark and arguments | Result |
|---|---|
| `StorageLoad 50000000`, on 20 of the cores | 92 bytes a verdict in the database, and 104 with the log. All came from one worker; many add up to 4 bytes. Under load, a killed leader is ready again in 4.5 s, and a blank node in 20 s |
| `ReportLoad 1000 22000 200`: 1,000 stub workers, three runs | 21,650 verdicts a second in each, against a target of 20,000. Acknowledged in 10 to 12 ms at the median, and in 88, 53 and **108** ms at p99, so one run missed the target of 100 |

# The published figures of 0.5.0 and 0.6.0

A *standard* trial has 2 million events, 50,000 keys, 20 checkpoints and two crashes. A *small* one has 20,000 events and 500 keys.
The figures are of release 0.5.0, unless they name another. CPU time is the whole process's, with making the input, checking the output, the collector and the compilers. All machines are virtual,
with AMD EPYC cores and JDK 17. Their speed drifts by up to a third, so compare only figures that were taken side by side.

Build first, with `./mvnw -Dquick package && dist/target/tidemark/bin/tidemark prepare`.

## Per trial

The checks that 0.6.0 added cost about a fifth. These are three runs of each release in turn, on a quiet machine of 32 cores, with the two `flink-risk` commands below side by side.

| CPU-seconds a trial of `flink-risk` | 0.6.0 | 0.5.0 | Ratio of the medians |
|---|---|---|---|
| Standard | **4.69, 4.72, 4.31** | 3.88, 3.93, 3.95 | 1.19 |
| Small | **0.238, 0.239, 0.225** | 0.179, 0.222, 0.196 | 1.21 |


Release 0.5.0 had three runs of each, beside 0.4.0 on a machine of 8 cores, with up to eight JVMs at once that had one core each and swapped them several times a second.
Every trial passed.

| CPU-seconds a trial | 0.5.0 | 0.4.0 | Ratio | Target |
|---|---|---|---|---|
| `flink-risk`, standard | **4.69, 4.67, 4.67** | 6.27, 6.25, 6.39 | 0.74 | 0.55, missed |
| `flink-json`, 2 million events | **5.84, 6.46, 6.39** | 8.74, 9.16, 8.99 | 0.67 to 0.71 | 0.6, missed |
| The same against its fault-free run | **10.1, 11.3, 11.2** | 18.3, 20.0, 18.9 | 0.55 to 0.59 | 0.5, missed |
| `flink-risk`, small | **0.265, 0.243, 0.242** | 0.348, 0.327, 0.321 | 0.75 | 0.6, missed |

A cold local run of 192 standard `flink-risk` trials, alone on 32 cores and alternating with 0.4.0, takes **71.0, 65.4 and 62.5** s against 81.7, 83.4 and 73.3.
That is 0.80 by the medians, and misses the target of 0.55.

```sh
LARGE='workload.events=2000000 workload.keys=50000'
SMALL='workload.events=20000 workload.keys=500'
EXAMPLES=dist/target/tidemark/examples
cp -r $EXAMPLES/flink-json $EXAMPLES/compared && cp $EXAMPLES/compared/compare.yaml $EXAMPLES/compared/tidemark.yaml

checks/bench/per-trial flink-risk 4 16 &                # warm-ups, trials
checks/bench/per-trial flink-json 2 14 $LARGE &
checks/bench/per-trial compared 2 5 $LARGE &
checks/bench/per-trial flink-risk 240 160 $SMALL &
wait
time TIDEMARK_CACHE=$(mktemp -d) dist/target/tidemark/bin/tidemark run examples/flink-risk/tidemark.yaml --trials 192 --seed 1
```

One Flink seed in 16 takes no [shortcuts](../docs/flink.md#shortcuts) and costs two to three times the others. The third row has no such seed,
and the other Flink rows have their share. Some of the speed is bought with memory: these JVMs had 1.8 to 2.5 GiB resident, and those of 0.4.0
had 0.6 to 0.7. The journal has the profiles of a [warm trial](flink-memory-limit.md#where-the-time-goes) and of a
[cold runner](cold-runners.md).

### Against a MiniCluster

**Measured on 0.4.0,** on 32 cores, with `checks/bench/compare`. Medians of three runs, in CPU-seconds a warm trial.

| | Tidemark 0.4.0 | A reused MiniCluster | Ratio |
|---|---|---|---|
| `flink-risk`, standard | 5.5 | 23.0 | 4.1× |
| `flink-risk`, small | 0.26 | 1.28 | 5.0× |
| Reference pipeline, standard | 0.85 | 13.6 | 16× |
| Reference pipeline, small | 0.025 | 1.11 | 45× |

For `flink-risk` the MiniCluster runs the same jar on the same input, and its figure leaves out the Kafka broker, making the input and
checking the output. For the reference pipeline it runs a tuned job of the same shape, which decodes no Avro and checks nothing.
The [journal](figures-of-0.4.0.md) has every run, and the cost of other skews, windows and parallelisms.

## Memory

A standard trial fits in 512 MiB of heap. A runner on a worker of 4 GiB a core has 3 GiB, and a trial that needs more [gets it](../docs/workers.md#memory).
The figures in this section are warm, in 3 GiB, on a machine of 8 cores with three to nine JVMs at once. Each is one run.

### Tenfold trials

`checks/bench/tenfold` runs each example with 20 million events and 500,000 keys, beside its tenth. The target is at most 14 times the cost.

| CPU-seconds | 2 million events | 20 million | Ratio |
|---|---|---|---|
| `reference` | 0.94 | 10.0 | 10.6 |
| `sliding`, two runs | 1.54, 1.33 | 20.9, 22.2 | 13.6, and 16.7, missed |
| `sliding`, both sizes at once, two runs | | | 12.5, 13.2 |
| `sessions` | 2.31 | 27.7 | 12.0 |
| `flink-risk` | 3.69 | 29.2 | 7.9 |
| `flink-json` | 5.01 | 43.8 | 8.8 |
| `flink-visits`, both sizes at once | 13.0 | 142 | 10.9 |
| `flink-visits`, one after the other on a machine that became overloaded | 10.8 | 177 | 16.4, missed |

### The hardest shape

`checks/bench/hard-shape` puts each of 2 million events in ten sliding windows, with uniform keys, a third of the events late, nothing
expiring and three checkpoints. That makes 20 million memberships and 12 million rows. The targets are 2 GB written, and three times the
standard trial's cost for each membership and row. All of these pass.

| | CPU-s | The standard trial in that run | Ratio for each membership and row | Written |
|---|---|---|---|---|
| `flink-risk` | 60.9 | 4.35 | 1.2 | 1.04 GB |
| `reference`, two runs | 33.8, 34.0 | 1.07, 0.82 | 2.6, and 3.5, missed | 1.02 GB |
| `reference`, with the standard trial at the same time, three runs | | | 2.97, 2.75, 2.90 | |
| `sliding` in that shape, by `per-trial`; its filter halves the memberships | 21.1 | 1.98 | 3.2, missed | 0.34 GB |

`tidemark run` of one such `flink-risk` seed wrote 2.65 GB in all, with its recheck and start-up.

## Per commit

The clock runs from before `tidemark run` starts until it exits with the verdict. *Ideal* is warm CPU per trial × trials ÷ live cores.

These are all the runs of `checks/bench/commit` on 50 workers of 4 cores and five coordinators, which had idled for two minutes. That is the design's fleet
**scaled down** by eight: a commit has 2,500 standard trials, 12.5 a core, and unless its row says otherwise a new jar of 100 MB. In each sound run, every
seed passed, with a trace of its own.

| Seconds | Today | 0.4.0 | Ratio of medians | Target |
|---|---|---|---|---|
| `flink-risk` | 61.8\*, **55.4, 52.8, 53.9** | 91.6\*, 86.9, 83.4 | 0.63 | 0.5, missed |
| Until nine in ten cores have begun a trial | 5.7\*, 3.6, 3.0, 3.5 | | | 4, missed by the first |
| The same, with one class changed and nothing else | 2.0, 1.9, 1.6 | | | 2 |
| Tail | 4.1\*, 4.9, 4.0, 4.0 | 7.4\*, 7.1, 7.3 | | 4, missed by two |
| With the leader and 3 workers frozen after 20 s | 60.9 | | | 1.2 × ideal + 8 = 68 |
| With a planted bug, until its first failure is saved | 5.6, 4.8, 4.9 | | | 7 |
| Reference pipeline | **16.3, 16.2, 16.4** | 20.7, 21.3, 20.7 | 0.79 | 0.7, missed |

\* The first commit that those workers saw.

A core spends 47 of a Flink commit's 54 s in trials, and 13 of a reference commit's 16, so the rest of both targets must come from the trial.
On [400 workers](four-hundred-machines.md), with 20,000 trials, an earlier build of this release took 67 s against 0.4.0's 100.

Four hundred real workers are the most that have run commits. Coordinators [let a crowd in gradually](../docs/operations.md#sizing), which has been
[measured](bugs/crowd-collapse.md) only with stub workers, up to 1,000 of them.

### A burst

`checks/bench/burst`, once, on 10 workers of 4 cores: 40 commits of 500 reference trials with jars of 3 to 400 MB, three of which have
seeds that loop, and a run of 200 trials behind them.

| | Result | Target |
|---|---|---|
| The 200 trials | 12.6 s | 15 s |
| The 37 sound commits have ended | 559 s, or 1.31 × ideal | 1.15, missed |

The largest part of the excess is compiling each commit's classes. The [journal](loops-and-tails.md#two-more) has the rest.

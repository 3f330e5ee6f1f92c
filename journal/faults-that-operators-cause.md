# Faults that operators cause

A model that tried mistakes from public reports, and compared trials with a MiniCluster, found six wrong jobs that passed. In each, the simulated world was kinder than production.
This page says what was changed for each, and what was tried first.

| The wrong job | Before | Now | Its twin |
|---|---|---|---|
| No idleness, one partition, scaled up | 32 of 32 pass | 12 of 32 fail | 32 pass with idleness, and 32 with `no-spare-readers` |
| A running balance behind a forward edge, with the autoscaler | 16 of 16 pass | 10 of 16 fail, and 1 is inconclusive | The chained job passes 6 of 6 on each host |
| A start from `latest()` | 32 of 32 pass | 8 of 32 fail | 32 pass |
| A filter chained to a finished `fromData` | 32 of 32 pass | The 16 of 32 that upgrade fail | With `startNewChain()`, 4 of 4 pass on each host |
| An at-least-once sink on connector 3.2.0 | 400 of 400 pass | 9 of 32 fail | 3.3.0 passes 32 |
| A rollback from connector 5.0.0 to 4.0.1 | 32 of 32 pass | Inconclusive | Passes with `compatible-connectors` |

## Past the partitions

After a rescale, a reader with no partition went idle at once, and `Standstills` was skipped. Both exceptions are gone.

**What the assumption does.** The cheap way was to keep the old kindness behind `no-spare-readers`, which would have left every trace as it was. But an assigner that is chained to the source does not pass on
the source's idleness, so the standstill check would have needed its exception too, and a second one for sources that set their own parallelism. So the assumption caps widths instead, and no reader pretends.
With two topics, a width below the starting one can also leave a reader spare, since each topic is dealt from a hashed start. Those widths are ruled out too.

**How far.** The usual rescale adds half as many tasks again, so it never got past 16 partitions from 4 tasks. Scaling the whole job to 101 tasks was not built: each source task sends each watermark to every task after it,
which by arithmetic is 25 times the traffic. Only the source and the stages that it forwards to are widened.

**A wrong guess.** I first let three rescales in ten go past the partitions, and added no fault. The wrong job then passed 32 of 32. A watermark is blamed only if it stands still for the second half of the input,
so the rescale must come early and be the last. Now the sources stay wide for the rest of the trial, and a source with no idleness timeout gets such a rescale early in one seed of four.
That suspicion only sets the rate. Other jobs are scaled past their partitions too, and only a watermark that really stands still fails a trial.

**What it broke at first.**

- Judging standstills after a rescale also let a rescaled trial lift the run's gap "event time stood still". An assigner that starves at the spec's parallelism then passed, because time moved at a smaller one.
  `NeverWritesIT` caught it. A rescaled trial can now fail by a standstill, but not excuse one.
- Pinned rescales went past the partitions too, and two jobs of the corpus lost the seed in which a watermark overtakes a record. A pinned rescale now does just what it did.
- The rule that a standstill needs 1,000 records is for subtasks that starve by chance. A spare reader is no chance, so the rule does not apply there.

## The autoscaler

The host already ran Flink's own `replaceForwardPartitionerIfConsumerParallelismDoesNotMatch`, so it was enough to give stages different widths. `Widths` does that if the job's configuration turns the autoscaler on.
One stage changes, and each other with a chance of 0.3, as a real step changes several. Such a job gets one more rescale in every seed. Stages with a parallelism of their own are scaled too.

Without the autoscaler, a source, lookup or custom partitioner with its own parallelism is still not rescaled, and the spec must say so. Flink's reactive mode also changes those, and trials do not follow it in that.

## A start with no snapshot

One seed in 16 restarted before the first checkpoint, but mostly for a few seconds, in which no event came. That fault now draws a salt that gives the longest outage. The salt carries it, so a shrunk case keeps it.

I first doubled that seed's share for all jobs. The wrong job failed 4 of 32, but the mean of restarts rose to 1.12 times what the spec asks for, past the 1.1 that `FaultSearchTest` allows, and a sixteenth of all other jobs' trials changed for nothing.
Now the source's own initializer is asked where it would start in a long log. If that is not the beginning, one seed in four has the fault. The test's limit is as it was.

## Finished tasks

A trial's tasks all run until the input ends, and making some finish would have changed the end of input for every job with rules. Only a restore into another version can be refused, so a snapshot just says whether its task
would have finished in production: all its sources end, and some other source runs on. Flink's own `VertexFinishedStateChecker` then judges each restore, over vertices that hold only what it reads.

The first build failed all 32 trials, and the reproducer called that mended. Half of those were my own bug: the checker asks a vertex whether it is initialized. Only the twin showed it.

The same mark mends a false failure. A finished operator has no state, so Flink lets a release remove or rename a finished `fromData`. Trials called that unclaimed state. This was read in Flink's rule, and not run on a cluster.

Still not simulated: a finished task is restored and runs on, where Flink would not start it, and no checkpoint is aborted while an operator with union state is partly finished.

## A failed send, in both orders

A sink hears of an expired record from its next write or from its mail. A job can swallow the first, and connector 3.2.0 loses the second. Whichever is heeded restarts the job, and that mends the other's loss.

| Option | |
|---|---|
| Always report at once | A prototype failed 3.2.0 in 7 of 32, but no longer finds a job that swallows |
| Let the seed choose | By arithmetic it halves the rate of the swallowing job, which [had been halved once before](bugs/swallowed-send-found-half-as-often.md). `SwallowedSendsIT` wants 18 of 24 |
| A second outage in other seeds | It changes the trials of jobs that have no such sink |
| **A second outage in the same trial, two checkpoints after a record has expired** | 3.2.0 fails 9 of 32. `SwallowedSendsIT` passes unchanged, and only trials in which a connector's record expires differ |

## What is only assumed

Until trials run the real source, another connector in the previous release and a source with stopping offsets keep a run from passing. The first asks both connectors for their enumerator's format, so that the reason
can say whether the rollback is sure to fail. Retention and compaction of inputs are listed under every result that reads Kafka.

## The registry

A schema under an input's subject is now held to `BACKWARD`, and refused with a 409, since the spec gives that subject's whole history. An output's subject keeps its hazard: its history comes from the job's releases,
which a trial runs in any order. A look-up no longer registers: it finds the contract's schemas, and a subject of which the spec says nothing is listed as assumed. No real registry was asked.
A registration's `references` and `schemaType`, and ids in headers, are still ignored.

## What it costs

A full-size trial of `flink-risk`, on one core of a machine with a load of 40 to 60. Each figure is the mean of five trials after three to warm up, and includes some compilation. The newer build also has other changes.

| | CPU-s |
|---|---|
| Before, twice | 8.29, 6.85 |
| After, twice | 7.00, 6.69 |
| With the autoscaler on | 8.77, on a core that it shared |
| With 100 partitions and one usual rescale; two trials after two | 9.10 |
| The same, with the sources at 101 tasks from the tenth minute on | 15.55 |

So no cost shows above the noise in the standard trial. A trial that widens its sources to 101 tasks costs about 1.7 times as much. The finished tasks, the second outage and the registry do nothing in that job, and were not timed.

Four planted bugs that depend on faults, in 300 small trials of the reference pipeline, before and after: `gap-loss` 172 and 173, `rescale-drops-pending` 20 and 20, `swallowed-commit-error` 29 and 29, `transaction-id-reuse` 68 and 68.
The others were not measured again.

Right jobs on new seeds, at 4,000 events: with the autoscaler, `flink-risk` passed 300 of 300, and 200 with unaligned checkpoints, `flink-json` 200, `flink-sql` 100 and `flink-desks` 100. With 24 partitions, `flink-risk` passed 200 and `reference` 600.
That is far from 20,000.

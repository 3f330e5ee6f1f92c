# The guard restores its watermark by a name, and guesses nothing

The guard of 0.8.0 had 3,039 lines, of which 1,962 tried to find out whether a deployment reads old events. It hashed the sources and the bytecode that sets times,
and held a deployment's first records against the restored watermark. It was wrong in both directions.

| On real Flink 1.20 | Replayed events in no window, of 5,000 | Stragglers that opened a window, of 40 |
|---|---|---|
| Plain Flink | 0 | 40 |
| The guard of 0.8.0 | 5,000 | 40 |
| No name, or a new name | 0 | 40 |
| The same name | 5,000, which the late output gets | 0 |

One live record ahead of the replay ended all doubt, and 33 stragglers ahead of the traffic refuted a sound watermark. The second made a right job with an as-of join fail 37 of 768 full-size trials.

A straggler and a replayed event are the same record, so no rule can be right for both.

| Option | Why not |
|---|---|
| Always restore | Drops a replay in silence |
| Restore only in failovers | Never worse than plain Flink, but each deployment can reopen windows |
| Stop and ask | One straggler would stop most deployments, and a threshold is the guess again |
| Remember each purged window | The state has no bound, and a replayed event still meets a purged window |
| **The first two, chosen by a name** | Chosen. Under a name, what is dropped must have a late output, or the job must say that it accepts the loss |

The guard now has about 1,370 lines, of which about 500 keep it in one task with its window, align its shuffles and keep ids as they were. A first probe had 807, without the migration and the two refusals.

## Smaller decisions

| Question | Answer, and what lost |
|---|---|
| Where is the name stored? | At the end of the array that already holds the watermark. The probe had a state of its own for it. After a rollback the earlier guard would have kept that state unread: the name would outlive its watermark, and union state that nobody empties grows by the parallelism at each restore |
| What does an earlier guard do after a rollback? | It starts without the watermark, since we empty its list of inputs. Keeping that list would have let it restore the watermark of another timeline |
| When do the records leave that 0.8.0 held? | Before the first record, watermark or barrier. So the new guard never writes that state |
| Does a guard with no name hand its watermark to the first name? | No. Only an earlier guard's state does, since its job was guarded across deployments already |
| Which operators need a late output? | The first of Flink's own that drops late records, on each path from the guard. Asking only the guard's direct reader would have missed a window behind a filter. Asking every later window would have refused a second window that no replay can reach. A process function is not asked: its code decides, and we do not read it |
| The code and the option both give a name | The option wins, so that a reset needs no build |
| The end of time is restored, and a record comes | The job stops, with the way on. Going on would make every record too late for good |
| A rebalance that Flink adds after the guard has aligned the others | Refused under unaligned checkpoints. When Flink calls the guard, that edge already exists and cannot be reached |

## What the gate checks

**A guard with no name** fails only where a trial shows a reopened window. For the job with an as-of join that was 2 of 100 trials of 4,000 events, of which 15 had a deployment.
We thought of making every such run inconclusive, as 0.8.0 did for a source that it could not name. That would also stop a job whose windows cannot reopen. So a pass at first only listed deployments as not checked, and most short runs passed the job.

Two things replaced that. A job with such a guard gets three more deployments in each trial, the last with the longest outage, so that it starts on a backlog. 17 of 32 trials of 4,000 events then failed.
And a run passes only if some deployment lost a watermark, and no operator in any trial asked for that watermark while it judged a record. That is the watch that `compare` already had.
It is a target of the run, and not a hazard of the trial, so a trial that met no straggler still passes by itself. Waiting for a straggler would not have done: one that is only late, and not too late, shows nothing.

The failure prints one line, which has `drop-late` only if the guard has found no late output. `TimelinesIT` pastes that line into the spec, and requires a pass.

**A kept name** is checked by running each release alone on the same few records, once for a commit. Comparing times inside the upgrade trial would not do, since the two releases then read different records.
The times are read at the assigners, and not at the guard, where a buffer's timers could have changed them. A time that is taken from the clock would differ between any two runs,
so a record is left out if its time changes when the previous release runs with the clock a minute ahead.
The first control ran it at another pace instead. That changed no time, and a release that only had another parallelism failed for times that were 50 ms earlier.

**A changed name** uses the mechanism of `no-too-late-after-restore`, capped at the watermark that was left behind. Granting it for that one attempt was the first idea.
But a checkpoint and a failover can follow before the sources have caught up, and the guard then rightly restores a lower watermark. Without the grant, the test's trials fail with `window-reopened`.

We wrote a cause for a rescale from an at-least-once checkpoint, and took it out again: the job that was to show it failed with duplicates first.

## What was run

| Check | Result |
|---|---|
| `DrawnHistoriesIT`, 12 seeds, on Flink 1.20.3 and 2.3.0 | On each, 60 histories of six or eight restores gave exactly the model's rows. 24 of them ran without a guard, which holds the model to plain Flink |
| `checks/guard-upgrades`, from 0.6.0, 0.7.0 and 0.8.0, on both | Each restored its watermark, rolled back, and restored 20 drawn jobs whole. The 20 records that 0.8.0 held came out once, at parallelisms 1 to 3 |
| The job with an as-of join, with the guard of 0.8.0 as its previous release, 30% too late | 40 of 40 trials passed, 19 of them with an upgrade and 11 with a rollback |
| The same with 300,000 events, seeds 0 to 15 | 16 of 16 passed. The guard of 0.8.0 had failed 2 |
| Its seed 5 at full size, which had shown the bug | Passed. The harness has changed since, so this is another trial |

`checks/guard-upgrades` had never been run from 0.8.0, whose guard refuses two of the drawn jobs until their ids are pinned. The check now follows that advice before it saves.
A test that expected runs behind a topic pattern to be inconclusive now expects them to pass under a name, since the guard no longer looks at sources.

# An assigner after a shuffle passed, though a rescale from an unaligned checkpoint makes it drop events

Status: fixed.

**Found.** By a model, trying what [the fix for overtaken events](overtaken-events-pass-without-a-window.md) had left.

**How it showed.** The job reads events in order, shuffles them, assigns watermarks and sums by the minute. On a MiniCluster of Flink 2.3.0, its three assigners were slowed to make a backlog. The program was not kept.

| Shuffle | Slow tasks | Restored as | Runs that dropped events | Dropped in each, of 43,000 to 93,000 |
|---|---|---|---|---|
| `keyBy` | One | Two tasks, unaligned | 4 of 10 | 886 to 1,241 |
| `rebalance` | One | The same | 0 of 10 | |
| `rebalance` | All | The same | 3 of 3 | 354 to 545 |
| Either, with the guard | All | The same | 2 of 2 | 128 and 273 |
| Either | One or all | Three tasks, unaligned | 0 of 10 | |
| `keyBy` | One | Two tasks, aligned | 0 of 1 | |

With eight such rescales in each trial, it passed 230 of 230 trials under a query, and as many under `window`.

**Cause.** A new task inherits the backlogs of two old ones. It sends a watermark after the newest records of one, and the other's are then late. A trial replayed both in one instant, so no watermark came between.
And the oracle excused any event that was late at its own assigner.

**Wrong guess.** That a comparison's short backlogs hid it. `window` has long ones, and passed too.

**Fix.** After a rescale, `InFlightReplay` lets the assigner send its periodic watermark after each old subtask's records. `AssignerClaims` excuses such a record only by those of its own old subtask, and a comparison counts it as overtaken.
Behind a `rebalance`, 6 of 24 trials now fail under `window`, 3 of 24 under a query and 2 of 8 under `compare`. Behind a `keyBy` with 60 keys, 3 of 80 fail under a query, and 3 are inconclusive.

**Test.** `WatermarksInFlightIT.anAssignerThatInheritsTwoBacklogsMakesTheSecondLate`, with its aligned twin.

**SQL's own assigner** needs no such turn. It sends a watermark with any record that moves it on by more than the watermark interval. Behind a `rebalance`, with eight rescales in each trial,
2 of 16 trials fail under `compare`, and none if checkpoints are aligned. `SqlAssignerIT` keeps that so.

**Cost.** The job of `checks/sinks/idle-assigner.yaml` is of this kind, and now fails 1 trial of 120. Its test has four other seeds, and is unchanged. Such a job now fails, guarded or not, unless its checkpoints are aligned or `rescale` is excluded. Its traces change if it is rescaled from an unaligned checkpoint.

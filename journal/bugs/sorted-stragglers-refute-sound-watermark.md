# Behind a join, stragglers make the guard give up a sound watermark

Status: fixed in 0.9.0, where [the deployer names a timeline](../guard-with-a-named-timeline.md) and the guard guesses nothing. The rest of this page describes 0.8.0.

**Found by** a model, running a team's jobs at full size. The right `exposure` failed 1 of 12 trials of two million events with `window-reopened`, after a deployment, and 4 of 14 with 7% of events too late. It would have reopened those windows in production too.

**Cause.** The guard gives up its watermark if 33 records are too late before one is ahead. It restarts the job once, and acts as plain Flink does. But the job's as-of join holds each trade until a watermark comes, and then sends the oldest first.
So every straggler of the backlog comes before any record that is on time.

**Why it was open.** Such a burst looks like events that are read again, which a kept watermark would drop. A reopened window is the smaller evil.

| Option | Why not |
|---|---|
| Hold the whole burst, and keep the watermark if the old records are sparse | Tried and undone: it [dropped events](replay-across-a-pause-taken-for-stragglers.md) and [exhausted the heap](held-burst-exhausts-heap.md) |
| Let a trial's guard have no doubt at the end of the input | It also happens earlier, and a trial would hide what production does |
| Allow more stragglers | A deployment that reads so many old events would lose them |
| Judge by the share of old records | A long backlog would hide any shift |

**A second fault, which is fixed.** Under a contract of stages, the oracle judged a record that the guard had held by the watermark which released it, though the window meets the record first, and said `lost`.
The host now says when a task lets such records go. `ReleasedRecordsTest` shows it.

**Test.** `SideBySideIT`, on real Flink.

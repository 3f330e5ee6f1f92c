# Behind a join, stragglers made the guard give up a sound watermark

Status: fixed.

**Found by** a model, running a team's jobs at full size. The right `exposure` failed 1 of 12 trials of two million events with `window-reopened`, after a deployment. It would have reopened those windows in production too.

**Cause.** The guard gave up its watermark if 33 records were too late before one was ahead. But the job's as-of join holds each trade until a watermark comes, and then sends the oldest first.
So every straggler of the backlog came before any record that was on time.

**Fix.** With too many, the guard goes on holding records, up to 10,000, until a watermark, a barrier, idleness or the end. It then keeps its watermark only if the records just ahead of it lie at least eight times as densely in event time as those behind.
Events that are read again, or were moved back, are as dense as the rest, and refute it as before.

| Option | Why not |
|---|---|
| Let a trial's guard have no doubt at the end of the input | It also happens earlier, and a trial would hide what production does |
| Allow more stragglers | A deployment that reads so many old events would lose them |
| Judge by the share of old records | A long backlog would hide any shift |

**A second fault.** The seed then failed with `lost`. Under a contract of stages, the oracle judged a record that the guard had held by the watermark which released it, though the window meets the record first.
The host now says when a task lets such records go. The seed passes.

**Cost.** Old events that are that sparse, and that live traffic follows before any watermark, now count as too late. A job can still [reopen windows if an eighth of its events are late](bug-dense-stragglers-refute-sound-watermark.md).

**Tests.** `BurstsIT` on real Flink, `FirstRecordsTest` and `ReleasedRecordsTest`.

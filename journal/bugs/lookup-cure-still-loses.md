# The cure for a rescaled lookup only silenced the check

Status: fixed in 0.6.0.

Found by a model, testing the manual's cures on a MiniCluster and Kafka. With `rebalance()` before an asynchronous lookup, as we advised, nine of nine scale-downs still lost events.
A trial that counted 5,667 of 6,000 on-time events said `nothing lost: pass`.

**Cause.** A scale-down gives one task several saved queues, one after another, so the first queue's watermarks go before the second's records. The oracle checked each task's watermark against its inputs,
and it was right for those. It then agreed that the events were too late. Nothing asked whether an event that was read on time was still on time at its window.

**Fix.** `OvertakenEvents` asks that, for every event that a window or an interval join leaves out, under `window` and `stages`. The event needs an excuse: it was read behind a watermark, or idleness let a
watermark go on without it. Otherwise it is `lost`. The rule knows nothing of lookups or restores, so it also catches an operator of the job's own that lets a watermark pass what it holds.
The cure is now to keep the lookup out of every rescale.

**What did not work.** Holding a restored record to its old subtask's watermark, as for records in flight, needs to know which subtask held it, and an operator of the job's own does not say.
The old subtask's last watermark is also too high: the queue has earlier ones in it.

**Test.** `OvertakenRecordsIT`. With the default search, the job of the find fails 2 of 300 trials, and with a parallelism of its own passes 300 of 300.

**Limits.** Excuses are coarse, on the job's side. Once any task has said that it is idle, all that was read by then is excused. Under `model`, `compare` and a query no event is routed, so this rule has no part there.

**Cost.** One more pass over the times of each batch that a source reads, and a bit for each event.

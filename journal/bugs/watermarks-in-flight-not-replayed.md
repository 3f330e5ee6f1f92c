# A rescale from an unaligned checkpoint passed, though Flink drops events in it

Status: fixed in 0.6.0.

**Found.** By a model, trying a suspected bug: trials [saved only the records in flight](../unaligned-checkpoints.md#left-out), and not the watermarks.

**How it showed.** On a MiniCluster of Flink 2.3.0, three readers had two partitions each, and one reader was two hours behind. Its job is a plain window, and no event is late. Restored
from an unaligned checkpoint with two tasks, it dropped 2,000 of 12,000 events as late: all that the slow partitions had left. With three tasks, or from an aligned checkpoint, it dropped none.
Such a job passed 200 of 200 trials, given `no-too-late-after-restore`.

**Cause.** A new channel inherits the old ones of its number, and replays the lowest of their watermarks. Partitions are dealt out in another way. So a fast reader's watermark stood
on the channel that now had the slow partitions.

**Fix.** `UnalignedInputs` saves each parcel's last watermark, and replays them by Flink's rule when the senders were rescaled. That alone found nothing in 800 trials, nor did a
slow sender beside it in 1,000: a new task needs watermarks from all the old ones that it inherits, and the others must catch up first. So `Backlogs` now also stops a whole stage with one slow sender,
and a channel whose watermark is ahead starts 15 seconds late. The job then fails 2 of 150 trials of 3,000 events, with `lost`. With `rescale` excluded, or with the guard, it passes 100 of 100.

**Test.** `WatermarksInFlightIT`.

**A guarded job too.** One seed of `PreviousReleaseIT` now loses events, in a job that has a `rebalance` before its guard. That job was later run on a MiniCluster of Flink 2.3.0 and a real broker,
with its map slowed to make a backlog. One of four partitions was two hours behind, and no event was late. The program was not kept.

| Three tasks are restored as | The slow partition | Lost, of about 72,000 |
|---|---|---|
| Two, from an unaligned checkpoint | 0, 2 or 3 | 51,000 to 54,000 |
| The same | 1 | None |
| Three, from an unaligned checkpoint | 0 or 2 | None |
| Two, from an aligned checkpoint | 0 | None |

**What else.** It was found in none of 100 trials under `compare`, nor under `model`, [until a later fix](overtaken-events-pass-without-a-window.md). With the same senders, watermarks in flight are still left out.
That can only delay a task's watermark, as a checkpoint with no backlog does. Idleness in flight is left out too.

**Cost.** Every trace with unaligned checkpoints changes. A job that is rescaled from them now fails, unless the guard's is its only shuffle.

# A SQL window with an idle timeout failed when a partition fell quiet

Status: fixed in 0.6.0.

**Found.** By a model, testing the example's `TUMBLE` under a query. 0.5.0 passed it.

**How it showed.** With `early-end=always`, 4 of 12 trials lacked the last events of the partition that ended. No fault was needed.

**Cause.** The window's first phase keeps partial totals until its watermark passes them or a checkpoint comes. The reader of an ended partition now stays open and goes idle, so the others move event time on.
The job's own checkpoints, 30 seconds apart, would have sent the totals long before its two minutes of idleness. A trial's are six minutes apart, and sent them late.

**Fix.** If the job's checkpoint interval is below the idleness timeout, `FlushBeforeIdle` makes the first phase send its totals before it goes idle. If not, the loss is the job's, and still shows.

**Test.** `QuietPartitionIT`, with both intervals.

**Cost.** The traces of such a job change where a task goes idle with totals in hand.

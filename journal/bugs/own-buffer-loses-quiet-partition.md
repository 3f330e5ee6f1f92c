# A job's own buffer failed when its records waited for a trial's checkpoint

Status: fixed in 0.6.0.

**Found.** By a model, looking for the siblings of [the SQL window's loss](sql-window-loses-quiet-partition.md).

**How it showed.** Both jobs take a checkpoint every 10 seconds, have two minutes of idleness, and emit a buffer in `prepareSnapshotPreBarrier`.

- With the buffer after the assigner and a partition that ends early, 4 of 6 trials lost records under a query. Under `compare`, one was inconclusive.
- With the buffer before the assigner, 4 of 4 trials failed under `window`, `model` and a query, and were inconclusive under `compare`.

**Cause.** A trial's checkpoints are six minutes apart. The task went idle with records in hand, or the assigner starved, and the records were late when they came.
The second job also lost its last records: the trial ended event time before the next checkpoint.

**Fix.** `Buffers` finds every operator that overrides that method ahead of a keyed operator, and no longer the SQL window's first phase by its name. That takes in mini-batches.
`FlushBeforeIdle` empties each before it goes idle. `PeriodicFlush` empties one before an assigner at the job's interval, and before an endless job's last watermark.
Sinks and operators that await a checkpoint's completion are left alone, since what they emit belongs to that checkpoint.

**Mini-batches** were tried only with this fix, and pass: a window in one and two phases, and a grouped sum.

**Test.** `BufferedRecordsIT`. Each job still fails with checkpoints six minutes apart.

**Cost.** Such an operator gets calls with the checkpoint id -1 that no snapshot follows, and its job's traces change.

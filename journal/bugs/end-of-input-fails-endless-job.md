# An endless job with no `finish()` failed at the input's end

Status: fixed.

**Found by** a model, testing the core. An operator flushed its batch before each barrier, and the trial failed with "Received element after endOfInput".

**Cause.** The first barrier after the last record was the final one, when the sink had ended. Production never ends such a job.

**Fix.** In an endless job, `PeriodicFlush` empties each such operator before the final watermark passes it, and again after the last processing-time timers.

**Dropped.** Keeping the sources open for one more checkpoint does not help a batch after a window, which the final watermark fills again.

**Cost.** `prepareSnapshotPreBarrier` is called twice with no checkpoint. So an operator that also listens for completed checkpoints is left out, as it may commit. That one still needs a `finish()`.

**Test.** The habit `batches` in `GeneratedShapesIT`.

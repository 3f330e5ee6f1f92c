# Rows that come 15 minutes before their model's timer pass

Status: fixed.

**Found by** a model, testing the oracle. A job set an embargo in seconds where milliseconds were meant. Its rows were the model's, and the ledger looked only for late ones.

**Fix.** A row that a model's timer gives has that time as its earliest. It is early if the checkpoint that covers its write found no task of the model's stage within a second of it.
An upsert is exempt, since a running total may equal the final one.

**Dropped.** Comparing the job's timers with the model's is exact, but sees nothing in a job that sets no timer and writes at once.

**Cost.** A job that answers sooner than its model fails, so the model must emit as soon. Checkpoints are samples, so a few rows that are a few seconds early may take several trials to find.

**Test.** `AnyShapeIT.aRowThatDoesNotWaitForItsModelsTimerFails`.

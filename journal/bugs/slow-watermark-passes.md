# A watermark that waits a minute for five seconds passes

Status: fixed.

**Found by** a model, testing the oracle. It failed under `compare`, and passed 100 of 100 trials under `window` and `stages`.

**Cause.** Only a comparison ran `WatermarkLag`. The other contracts asked for the watermark that was due a checkpoint earlier, six minutes in a usual trial.

**Fix.** The rule moved to `claims`, and the monitor of tasks feeds it under `window`, `stages` and a model.

**A wrong guess.** It was first fed as a comparison feeds it, with the lowest of the partitions' newest events. A slow job still passed: one watermark near that estimate clears an input, and an assigner after a shuffle knows no partitions.
The monitor knows the contract's exact watermark, so it gives that.

**Cost.** A task does this work only until one of its watermarks is prompt. A job whose bound is longer than the spec's `disorder` now fails, and the finding says which to change.

**Test.** `AnyShapeIT.aSlowWatermarkFails`, under all five contracts.

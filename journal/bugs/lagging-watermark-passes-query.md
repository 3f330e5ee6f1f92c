# A watermark that lagged by days passed under a query

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user, and at the same time by the one that mended [silent jobs](model-passes-silent-job.md). A SQL job waited five days for five seconds.
No window fired before the trial's end, and the run passed.

**Cause.** A comparison does not hold sources to their watermarks. One of Flink's windows that fired no timer, though its watermark moved, was taken to be longer than the trial.
Its length was never looked at, and it excused every output.

**Fix.** In `Standstills`. If no operator's watermark gets as far in the whole trial as the true events of the first half allow, one whose timers all waited is `bad-watermark`.
A window counts as long only if its first timer is beyond what those events allow. And it excuses nothing while timers of the job's own hold rows until the end.

**Test.** In `NeverWritesIT`: `aWatermarkThatIsHoursBehindTheContractsFails`, `withFewCheckpointsToShowItSuchAWatermarkKeepsTheRunFromPassing` and `aLongWindowDoesNotExcuseAnotherOutputsTimer`. The finder's SQL job now fails, in one of its four trials.

**What else.** Under `compare` and a query, a lag of less than about the span [passed until a later fix](watermark-minutes-behind-passes.md). A trial with a rescale, or with few checkpoints between its restarts, does not fail by it.

**Cost.** A job that waits longer than its spec's `disorder` says must now say so.

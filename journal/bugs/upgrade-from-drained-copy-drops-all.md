# The upgrade from the copied guard kept a drained savepoint's end of time

Status: fixed in 0.6.0.

Found by a model, following the changelog of 0.5.0 on a MiniCluster and Kafka. A job with 0.4.0's copy was drained, and started with the artifact. It dropped every later event.

**Cause.** The copy saved `Long.MAX_VALUE`, and the artifact restored whatever it found.

**Fix.** The guard keeps its watermark under a new state name, and empties the old states without reading them. It could have refused only very high values, but 0.5.0
also saved ordinary-looking ones [that only a drain had sent](drain-saves-fastest-watermark.md), and nothing in the state tells them from right ones.

**Test.** `SideBySideIT.aWrongWatermarkThatAnEarlierGuardSavedIsNotRestored`, for the end of time and for a plausible value.

**Cost.** A new format of the guard's state. In the one restore that upgrades the guard, a too-late event can reopen a window. A gate whose previous release has the old guard can
see that, and fail with `window-reopened`.

# A job that is wrong exactly on a limit passes, if its model keeps one total over all keys

Status: open.

Found by a model, together with [a library's limits](bug-unseen-limit-of-a-model-passes.md). A job with `>=` for `>` passed 20 trials of 20.

**Cause.** Events are aimed by playing one key's history at a time.

**Why it is open.** A running total over all keys depends on the order in which keys arrive. Faults decide that, after the events are drawn. So no choice of values meets the limit, unless there is one partition. `SequentialModel` says that only the order within a key means anything.

**Until then,** give the input no key and one partition, or use a recorded input.

**Test.** `UnseenLimitsTest`.

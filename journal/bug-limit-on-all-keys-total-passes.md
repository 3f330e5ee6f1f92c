# A job that was wrong exactly on a limit passed, if its model kept one total over all keys

Status: fixed.

Found by a model, together with [a library's limits](bug-unseen-limit-of-a-model-passes.md). A job with `>=` for `>` passed 20 trials of 20.

**Cause.** Events were aimed by playing one key's history at a time. That key's own total met the limit, so the target counted as met.

**Fix.** `SharedLimits` plays the first 512 events together, and key by key. A comparison with a constant whose other side then differs is aimed at in one history of all keys.
With one partition that is the job's order, so the limit is met. With more, faults decide the order after the events are drawn, and the run is inconclusive, for a right job too. It names the cures: a key for the total, or one partition.
The same goes for such a model that sets timers, or has over 200,000 events, where only the key or an assumption helps. A count meets its limit in any order, and owes nothing.

**Cost.** About 1,000 more calls of each model in a trial.

**Test.** `UnseenLimitsTest`.

# A job that was wrong exactly on a limit passed, if its model kept one total over all keys

Status: fixed.

Found by a model, together with [a library's limits](unseen-limit-of-a-model-passes.md). A job with `>=` for `>` passed 20 trials of 20.

**Cause.** Events were aimed by playing one key's history at a time. That key's own total met the limit, so the target counted as met.

**Fix.** `SharedLimits` plays the first 512 events together, and key by key. A comparison with a constant whose other side then differs is aimed at in one history of all keys.
At first that counted as met only with one partition, which [stopped right jobs](total-over-several-keys-is-undecided.md). Now the trial must show it met.

**Cost.** About 1,000 more calls of each model in a trial.

**Test.** `UnseenLimitsTest`.

# A right job was inconclusive if its model kept a total by another key than its input's, or over all keys

Status: fixed.

Found by a model, reading [the fix that brought it](limit-on-all-keys-total-passes.md). Payments were keyed by card, and the job had a limit for each shop. With more than one partition, 12 passed trials of 12 ended inconclusive.

**Cause.** The limit was owed because faults decide the order of the partitions, but nothing looked at the order that a trial then had. And events were aimed in the order in which they happen, while each partition sends them a batch at a time. So a job with `>=` for `>` on a total over all keys failed only 1 trial of 12.

**Fix.** `SharedLimits` aims in the order of the batches, with each key's timers. In the trial, `SharedWatch` gives a probed copy of the model each call of the oracle's first pass, and the limit is met only if that copy has seen equal sides.
The right jobs pass. The wrong one fails 8 trials of 12 with a total over all keys, and 11 of 12 with one for each shop.

**Cost.** Such a model is called twice until its limits are met. A run of very few trials can still miss the limit, and is then inconclusive. So is one whose total reaches it only after 100,000 events of over 200,000.

**Test.** `UnseenLimitsTest`.

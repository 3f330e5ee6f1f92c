# A job that batched, and split only some updates, passed

Status: fixed.

**Found by** a model, reading [the fix for batches](batched-mirror-fails-as-split-update.md). 0.7.0 failed it, along with the right job.

**Cause.** One plain update in a batch excused every delete of the output. A comparison has no lineage, so it cannot see which record of a batch made a tombstone.

**Fix.** Two further signs. If the split comes after the batch, the tombstone and the row stem from one row of the last keyed operator, so the old rule is applied to each of those too.
Otherwise the key has more writes than events. `SurplusWrites` counts both for 1,024 keys, and blames splits only if they explain every key's surplus. A job that writes two rows for each record, or deletes by a timer, has another surplus.

**Dropped.** Counting over the whole output fails a job that moves rows between keys. Following objects through a batch loses each one that the job makes anew, as a tombstone is.

**Cost.** One pass over the input, if a batch has deleted and rewritten a row. The count needs one input, exactly-once checkpoints, and an output with the input's key. Elsewhere a split before or inside a batch [cannot be told from two records](needless-deletes-hide-behind-others.md), unless there is a model.

**Test.** `MadeOrderTest`.

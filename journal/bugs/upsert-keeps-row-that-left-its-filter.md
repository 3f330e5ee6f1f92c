# An upsert kept a row that had left its filter

Status: fixed.

**Found by** a model, testing the core. A late refund took a breach of 3000 to -500. The job that left 3000 in its topic passed, and the one that deleted it failed.

**Cause.** A filtered firing was only "not owed", so the one before it stayed the key's right last row. Only sessions could have tombstones.

**Fix.** `FilteredRows` holds both contracts to one rule: a row is gone in the end just if its last firing was filtered, and vanishes no more often than its total left the filter.
Under `stages`, a filter passes word of a dropped update downstream, through maps, unions and lookups. A tombstone for a row that is not there is allowed, as the simplest cure keeps no state.

**Dropped.** Reading the key off the filtered record fails once a formula follows the filter: such a record has no values, since the formula might overflow. The window's id always gets through.

**Cost.** One more row that spills for each row of such an output. A last write of a rolled-back history is spared unless its lineage shows fewer events than the final total, and under `stages` also if no surviving total ever had a row.
After an interval join, a window whose partners disagree about the filter is not judged.

**Test.** `FilteredUpsertTest`.

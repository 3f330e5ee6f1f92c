# Needless deletes hid behind needed ones

Status: fixed.

**Found by** a model, reading what [an earlier fix](update-written-as-delete-passes.md) had left.

| The wrong job that passed | Cause | Fix |
|---|---|---|
| Under a model, its batches hide some of the model's deletes, and it splits as many updates | `Deletes` only counted | `DeleteGaps` pairs them: a delete between two rows must lie between those rows in the model |
| Under `compare`, it batches and splits some updates, and its output has another name for the key | Writes were counted against events only if the names were equal | They are counted if each record key is one of the input's |
| Its own sink splits each update, and another output has a `HAVING` | One retraction of the plan spared every output | It spares only tombstones from operators before or after it |

**Cost.** Two more passes over a model's rows, if it deletes any. Pairing is left out if timers raced, or if the job writes rows that the model does not give.

**What is no bug.** A tombstone before a key's first row deletes nothing, so no reader's table differs.

**What no trial can decide.** The earlier page gives twins for deletes across two records and in sessions. A batch keyed by another field has one too: a tombstone and a row for one desk may be one account that leaves and another that comes. A model decides all three, and a pass names it.

**Tests.** `DeletesTest.aDeleteThatABatchHasHiddenExcusesNoOther`, `MadeOrderTest`, `NeedlessDeletesIT`.

# An upsert that skips an unchanged row fails

Status: fixed.

**Found by** a model, testing the oracle. A late event left a maximum as it was, and the job wrote nothing. Both contracts with lineage called that total lost.

**Cause.** They paid a total only with a row of its own lineage, and never looked at the row that stood.

**Fix.** Under `window`, a complete total is not missed if the last row has its values. Under `stages`, a record need not come if its key is already owed the very same row, whichever operator drops it.

**Cost.** A job must still write the row if the output ignores a field, since that may have changed. Otherwise an output that ignores its total would no longer notice a lost update. Sessions under `stages` must too, since a merge may have deleted the row. [A later fix](ignored-field-fails-other-habits.md) eased both.

**Test.** `OtherHabitsIT.anUpsertMaySkipARowThatHasNotChanged`.

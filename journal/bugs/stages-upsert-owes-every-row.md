# Under stages, an upsert owed every row

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A sink that writes each key's newest row at a barrier, as Flink's JDBC sink does, failed
as `lost`.

**Cause.** Only a later firing of the same window excused a record.

**Fix.** A record is excused by a later one with the output's `key` that is owed, or that has a row.

**Test.** `ModelStageTest.anUpsertOwesOnlyEachKeysLastRecord`.

**Cost.** One more entry for each key.

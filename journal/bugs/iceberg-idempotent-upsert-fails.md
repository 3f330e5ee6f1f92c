# A repeated Iceberg commit that changed nothing failed

Status: fixed.

**Found by** a model, testing the sinks. A job upserted payments by their ids, which cures a dead committer's repeated commit. It failed for a tombstone whenever that happened.

**Cause.** Outside `guarantee: upsert`, each removed row was a delete, even if the same commit put it back.

**Fix.** A removed row and an added one cancel if they are equal in all that the contract checks. Cancelling by key would pass an upsert by too few columns.

**Cost.** None.

**Test.** `IcebergDeletesIT`, with that wrong twin.

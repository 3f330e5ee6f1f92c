# A changelog into Iceberg never passed

Status: fixed.

**Found by** a model, testing the sinks. With equality columns and without `upsert(true)`, every trial was inconclusive.

**Cause.** The table's key came from its first commit, which in that mode deletes only by position.

**Fix.** It comes from the sink. Giving rows new keys at the first such delete was dropped: a row's record key would then depend on when the first checkpoint came.

**Cost.** `DynamicIcebergSink` names its columns in each record, and still goes by its first commit.

**Test.** `IcebergDeletesIT`, for both other sinks.

# A tombstone in another partition than its row passed

Status: fixed in 0.6.0.

**Found by:** a model, testing the clients and connectors.

**How it showed.** A job that sent its tombstones to another partition passed, though compaction works within one.

**Cause.** `UpsertTopic` freed the record key, whatever the partition.

**Fix.** A key's owner remembers its partition, and a tombstone in another is `wrong-total`, as an update there is.

**Test.** `UpsertTopicTest.aTombstoneInAnotherPartitionDeletesNothing`. `OutputHazardsIT` and `OutputFidelityIT` run such a job in trials and on a real broker. The first two fail with the check taken out; the third runs no code of ours.

**Cost.** None. With `assume.uncompacted-outputs` no owners are kept, and this is not checked.

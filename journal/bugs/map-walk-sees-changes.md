# Under RocksDB, a walk over a map saw changes that the real one does not

Status: fixed in 0.6.0.

Found by a model, when it widened the test against real RocksDB to all of a map's methods. A job that puts or removes entries while it iterates got other entries in a trial than on Flink. So a wrong job could pass, and a right one fail.

**Cause.** The trial's iterator asked the live map for each next entry. Flink's reads 128 entries at once, and gives those as they were.

**Fix.** The trial's does the same, with two oddities of Flink's. An entry that the iterator has removed gives null for its value. And a job that removes each entry by its key misses one after every 128, since Flink steps over an entry that is no longer there.

**Test.** `MachineHazardsIT.stateThatIsEditedBehavesAsOnRealRocksDb`, which failed before the fix. Its maps have up to 300 entries.
`KeysByBytesIT.aMapIsRocksDbsInASeedThatCopies` has the removed entry, for a job that names no backend.

**Left.** Such a job's map of numbers or text kept the heap's order in every seed. That is [mended too](map-order-is-the-heaps.md).

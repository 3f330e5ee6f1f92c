# A job that names RocksDB could not pass if its key had no equals

Status: fixed in 0.6.0.

Found by a model, testing suspected gaps. RocksDB goes by a key's bytes, so a key class with only a `hashCode` is right there. Every trial failed with `wrong-total`, and nothing named the key.

**Cause.** Both of a trial's storages, and the timer queues over them, went by `equals`. The opposite case, equal keys with other bytes, was only looked for, among a task's first 4,096 keys, and then ended inconclusive.

**Fix.** A storage no longer holds the job's key, but a `StoredKey`. Under a backend that keeps bytes, that is the hash and the bytes which the key had when it was used. So a key with no `equals` passes, as does one key object that is reused, and equal keys with other bytes fail. The search for them is gone.
Numbers, text and SQL's keys are held as they were. A `MapState` with keys of a class goes by their bytes too, also in a seed that copies for a job that names no backend, and gives out copies of them.

**What failed first.** The first attempt made such a trial inconclusive, which left a right job with no pass. Keeping one object for each string of bytes would not have reached restored keys, nor parted equal ones.
Wrapping keys only on RocksDB was the next idea, but a canonical savepoint crosses backends, and Flink's serializers refuse a format that they do not know. So the heap's keys are wrapped too, and keep their `equals`.
Bytes must also stay the same across an upgrade: after an enum gains a constant, Flink goes on with the old numbers. The storage built for simulation now takes over the restored serializer as Flink does.

**Tests.** `KeysByBytesIT`, on both hosts and both storages, and `MachineHazardsIT.stateThatIsEditedBehavesAsOnRealRocksDb` for a map's keys. They fail without the fix. `UpgradeRulesIT.aKeysEnumMayGainAConstantOnRocksDb` guards the right job that the fix could have broken.

**Cost.** A key of a class costs one more small object in every seed, and is serialized at each record in a seed that copies. This was not timed.

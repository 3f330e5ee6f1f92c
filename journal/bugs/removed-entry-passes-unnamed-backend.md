# A job that read a removed map entry passed, if it named no backend

Status: fixed in 0.6.0.

Found by a model, checking [the fix for a walk over a map](map-walk-sees-changes.md). `iterator.remove()` and then `entry.getValue()` gives null on RocksDB. That failed a job which named RocksDB, and passed one which left the backend to its cluster.

**Cause.** A seed that copies for such a job keeps a map of numbers or text hashed, and only the sorted map had RocksDB's entries.

**Fix.** The hashed map's entry loses its value too, in a seed that copies.

**Test.** `KeysByBytesIT.aMapIsRocksDbsInASeedThatCopies`. Without the fix its wrong job passed 17 of 17 trials. The find's job now fails in both of its seeds that copy.

**Left.** A walk over such a map also saw a value that the job overwrote further on, where RocksDB's gives the old one. That is [mended too](walk-sees-overwritten-value.md). So is [the map's order](map-order-is-the-heaps.md).

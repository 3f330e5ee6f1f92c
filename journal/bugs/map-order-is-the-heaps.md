# A job that counted on the heap's order of a map passed, if it named no backend

Status: fixed in 0.6.0.

Suspected by a model, from the last lines of [the fix for an overwritten value](walk-sees-overwritten-value.md), and then tried with two jobs. One takes a `MapState`'s first entry for that of the least key, which
it is by hash and not by bytes. The other writes ahead during a walk over 300 entries, to a key that is the next by its bytes and 150 places on by hash. No seed failed either, though two of 17 copy.

**Cause.** A seed that copies for such a job kept a map of numbers or text hashed. Two earlier fixes each taught that map one more of RocksDB's ways, and left the order, and so the ends of the batches.

**Fix.** A seed that copies has the sorted map, just as if the job named RocksDB. The hashed imitation is gone.

What had kept the order was `compare`, whose runs without faults never copy: a row may rightly depend on the order, since no cluster changes it between runs. So in those seeds such runs keep the job's own objects, as before,
and walk them in the order of the keys' bytes. A stale walk still differs from them, and the order does not.

**Test.** `KeysByBytesIT.aMapIsRocksDbsInASeedThatCopies` has both jobs and their right twins; both rows failed before the fix. `aComparisonAllowsEitherOrderOfAMapButNotAStaleWalk` held before and holds now.
The two jobs were not run on real RocksDB. `MachineHazardsIT` holds the sorted map to that.

**Cost.** In one seed of four, a map is a tree, and a key that is no `Long` is serialized for each comparison. Those seeds' traces change. A map that gains or loses keys during a walk throws only in the other three.

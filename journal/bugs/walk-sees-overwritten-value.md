# A walk saw a value that the job had overwritten, if it named no backend

Status: fixed in 0.6.0.

Found by a model, reading the code for [the removed entry](removed-entry-passes-unnamed-backend.md). A job walks a `MapState` with `Long` or `String` keys, puts a new value under a key further on, and counts on meeting it.
The heap's iterator gives the new value. RocksDB's has already read up to 128 entries, and gives the old one. Such a job failed 17 of 17 trials if it named RocksDB, and passed 17 of 17 if it named no backend, though two of those seeds copy.

**Cause.** A seed that copies for such a job keeps the map hashed, and walked its live cells. Only the sorted map read in batches.

**Fix.** In those seeds the map notes what each write replaces (`Overwrites`). A walk gives each entry as it was when its batch of 128 began, or as that entry's own `setValue` left it. `get` gives the new value, as before.

Sorting every map in those seeds was the shorter mend, and was not taken. Under `compare` the runs without faults never copy, so a right job whose row depends on the map's order could have begun to fail.
Copying the whole map as a walk begins would have made a look at a large map's first entry slow.

**Test.** `KeysByBytesIT.aMapIsRocksDbsInASeedThatCopies`, with the job `overwrite-and-walk`, which must fail in just the seeds that copy. Its twin asks `get`, and passes.
The counts above are of that job and that test's spec, run from the command line on a build without the fix. `OverwritesTest` holds the walk to the sorted one, on maps of up to 400 entries.
This job was not run on real RocksDB; the sorted walk is held to that by `MachineHazardsIT`. The examples `flink-desks`, `flink-risk` and `flink-sql` still pass 20 seeds each, of which two copy.

**Cost.** In seeds that copy, a few small objects for each overwrite and each entry walked, and for each entry a look through the overwrites of its batch. Not timed. No format changed.

**Later.** The batches were counted in the hashed order, so a wrong job could still pass. [The next fix](map-order-is-the-heaps.md) sorts the map after all, and `Overwrites` and its test are gone.

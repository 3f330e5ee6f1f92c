# A walk of map state moved to another namespace

Status: fixed.

Found by a model, testing a SQL script with `COUNT(DISTINCT)` over `CUMULATE`. The right job failed with no fault, in the seeds that keep state as RocksDB does: a window had 128 users, and should have had 179.
Such a walk reads 128 entries at a time, and looked its map up again for each batch, in whichever namespace was current. Flink merges slices by walking one while it writes another.
None of our right jobs walks a map of that size while it merges, so the sweep could not show it.

**The fix.** A walk, its removals and its entries' updates stay in the namespace in which it began. The key is not held in that way, so an operator that changes the current key in the middle of such a walk still differs from RocksDB.

**Test.** The corpus group `merged-slices`.

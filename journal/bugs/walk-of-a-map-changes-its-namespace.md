# A walk of map state moved to another key or namespace

Status: fixed.

Found by a model, testing a SQL script with `COUNT(DISTINCT)` over `CUMULATE`. The right job failed with no fault, in the seeds that keep state as RocksDB does: a window had 128 users, and should have had 179.
Such a walk reads 128 entries at a time, and looked its map up again for each batch, in whichever namespace was current. Flink merges slices by walking one while it writes another.
None of our right jobs walks a map of that size while it merges, so the sweep could not show it.

**The fix.** A walk, its removals and its entries' updates stay in the key and the namespace in which it began. The first fix held only the namespace.
Holding the key showed two more differences of the kind. RocksDB's `entries()` takes the key when a walk begins, while `keys()` and `values()` take it at once.
And a batch went on seeing the values that it had read only until the next `setCurrentKey`, because a list of open batches was emptied there.
Now a `put` makes a new cell and tells the tracer so, and a batch needs no list. That also ends a search of every open batch at each `put`.

**Test.** The corpus group `merged-slices`. `MapWalksTest` takes 40,000 seeded steps on a real RocksDB and on the host, with several walks open. All four of its cases failed before.

# An interval join's records were shared even where state is copied

Status: fixed in 0.10.0.

**Found by** a model, reading Flink's serializers while it made copies cheaper. No job had shown it.

**How it showed.** A join function that changes one of its two records changes the buffered one on the heap, and not on RocksDB. In a seed that copies state, the change stayed in the buffer as on the heap.
So such a seed could not tell the backends apart, and a job that names RocksDB was run with the heap's behaviour.

**Cause.** Copies followed each serializer's `copy`. That of `IntervalJoinOperator.BufferEntry` makes a new entry around the same record.

**Fix.** `Copiers` copies the entry's record too.

**Test.** `CopiesTest` changes buffered records at random, beside a real RocksDB. All four of its cases fail without the fix.

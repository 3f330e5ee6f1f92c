# A fat jar ran the agent out of heap

Status: fixed in 0.6.0.

Found by a model, testing this release's workers. Twelve runners and 150,000 entries were enough.

**Cause.** Each fill held its own copy of the jar's list of entries while it waited for a chunk.

**Fix.** The fills that are under way share one, which is dropped when they end.

**Test.** `SparseJarTest.fillsThatWaitForAChunkShareOneDirectory`. The finder's script passes. The test was later seen to fail with the fix taken out. Sharing [made a bug of its own](lost-jar-filled-by-chance.md).

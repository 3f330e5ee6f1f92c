# A worker that was wiped while it ran could fetch nothing

Status: fixed in 0.6.0.

Found by a model, testing the workers. Every later commit was handed back until a restart.

**Cause.** The cache of chunks made its folders once.

**Fix.** It makes them for each chunk, and a held jar that is gone is written again. A coordinator's durable store does not, since there a missing folder is a loss.

**Test.** `SparseJarTest.aCacheOfChunksThatWasWipedTakesThemAgain`. The finder's script passes. The test was later seen to fail with the fix taken out.

# A lack of heap turned a trusted sink's failure into a pass

Status: fixed in 0.6.0.

Found by a model, testing the newest fixes on small runners.

**How it showed.** A sink under `assume.sink-guarantee` had large buffers and dropped rows. It failed 3 of 3 trials with `--heap 1536`, and passed them
with `--heap 256`. A pass needs no witness, so one small worker could save it for good.

**Cause.** Any inconclusive try of the real sink gave way to the stand-in, also one that had run out of heap. Three more places executed a seed again
and dropped the ending: the two extra executions for tables with shared keys, and a comparison's repeat of the faults. And an execution whose job had caught
the error could still ask for another, which took its place.

**Fix.** An execution that ends where its machine did throws `CutShort`, which only the trial as a whole catches. The worker then sees the lack, and tries more heap.
The alarm of two executions that differ takes the same way.

**Test.** `OwnFileSinksIT.whenATrustedOneRunsOutOfHeap_noOtherTryTakesItsPlace`, which got the verdict of the next try before. The other places were found by reading, and have no test of their own.

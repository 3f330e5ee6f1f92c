# Processing time never moves within a call

Status: open.

**Found by** a model, testing the core.

**Kind:** false pass

**Promise:** docs/determinism.md: "What differs between real processes also differs between seeds. So a job whose rows depend on it fails".

**Job:** holds each payment for a second. It reads currentProcessingTime() once for its map's key, and again for its timer. Whenever a millisecond ends between the two,
the timer finds no entry, and the payment can be lost for good. On a MiniCluster of 1.20.3, in one run with a key for each payment, it lost 140 of 200,000. With one read
it lost none.

**Expected:** FAIL with lost in some seeds, or the gap is named.

**Happens:** PASS, "proved out: values, duplicates, loss".

**Cause:** TaskClock.absoluteTimeMillis and runtime/World.readClock give the scheduler's instant, which never moves within a task's step. Two reads in one call are equal
in every seed. (So is nanoTime: dividing by an elapsed time is a crash-loop.)

**Controls:** with one read it passes. With a forced tick between the two reads, of System's clock, it fails.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run core/clock-never-ticks-within-a-call` shows it on the packaged product.

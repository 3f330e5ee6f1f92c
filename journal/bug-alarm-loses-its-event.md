# An alarm now and then names no event

Status: fixed.

**Found by** `WorkerIT.twoRunnersTracesAreCompared`, which failed in two of four runs. No release had it. Its alarm had both digests, and not the first event that differs.

**A wrong guess.** The seed's inquest seemed to end its recheck too soon. Changing that mended nothing, and was undone. Twelve clusters with debug logs then showed
the failure three times, and each of those had a sixth execution of the seed.

**Cause.** A finding now waits for a second witness. The recheck that had located the event could have another kind of finding than the saved one, and was withheld.
The execution that then served as its witness was saved, and had no event.

**Fix.** The worker sends that event again with each later result of the same seed. A first try sent it only with a disagreement, and still failed 3 of 12:
a witness's lease has no digests to disagree with.

**Test.** The same test, which meets the case in about one run of four. None forces it yet.

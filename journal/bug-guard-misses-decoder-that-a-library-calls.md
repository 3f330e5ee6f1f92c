# The guard drops events if a decoder that only Jackson calls moves their times back

Status: open.

Found by a model, testing the fixes to the guard.

**Cause.** `Slice` does not enter methods that only a library calls. 0.7.0 drops them too.

**Why it is open.** No fix has been finished yet.

**Test.** `checks/open-bugs/run guard/guard-misses-decoder-that-a-library-calls`, whose header has the details.

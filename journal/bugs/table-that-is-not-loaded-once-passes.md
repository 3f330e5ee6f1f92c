# A static table passed that a task could see half full

Status: fixed.

Found by a model, testing [tables that are loaded once](table-loaded-once-is-called-racy.md). Three racy jobs passed. One loaded only if `tryLock` succeeded. One claimed the load under the lock, and stored the table under a second hold. One cleared and refilled it `if (TABLE.isEmpty() || force)`.

**Cause.** `TableLoaders` took any test under a lock for a gate.

**Fix.** No loader may only try for a lock, and one hold of a lock that is known to be shared must cover the test and the load. Every way to the load must pass the test, and none may once the table is loaded. The test asks whether the table is null or empty, or reads a flag that its source file never unsets.

**Cost.** A table behind any other test makes the job inconclusive. A reload from another file is seen only if a trial comes to it.

**Test.** `StaticIdiomsTest`: `RacyLoadedUnlessBusy` and the five idioms after it.

# A static scratch object that was cleared after use passed

Status: fixed in 0.6.0.

Found by a model, testing suspected gaps. All sink tasks filled, wrote and cleared one static row, or set the date format of one static `ObjectMapper` before each use. Both passed, and gave 3,861 and 597 wrong rows of 40,000 on Flink.

**Cause.** The watcher compared values between steps, so a write that was undone within a step was not seen. And it skipped any library object whose class has a concurrent field, as the mapper's does.

**Fix.** The job's own classes announce each write to a field just before it. The write that undoes a change finds that change in place, so the watcher looks then. Counting writes would have been simpler, but tasks that
write the same constant again and again do no harm. A mapper's two configurations are watched by identity. Tasks that set it up in `open` are allowed.

**Test.** `SharedWritesTest`, with `clearedScratch`, `clearedField`, `reconfiguredMapper` and `lockedClearedScratch`.

**Cost.** A test of one static field before each write to a field in the job's own code.

**Left.** An array's element that is written and put back, and other library objects that have locks. The manual lists both.

With the fix taken out, the first three of those fail. The fourth guards the right job.

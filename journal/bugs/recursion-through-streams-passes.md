# A deep recursion through streams passed

Status: fixed.

**Found by** a model, testing the fixes to trials. A method called itself 3,000 deep through `java.util.stream`. That is far over 20,000 frames, and overflows a task manager's stack.

**Cause.** [Frames were counted](warm-runner-hides-stack-overflow.md) at each 4,096th call of the job's own. Here each call brings more than a dozen of the JDK's frames, and the recursion ended before the first count.

**Fix.** `StackDepth` counts at each 1,024th call.

**Dropped.** Counting the calls of streams too would mend only that one library.

**Cost.** Four times as many counts in a step that makes many calls. `WarmJvmTest` went from about 30 s to 110 s, so it now repeats fewer recursions under `-Xint`. Ordinary jobs were not timed. The count is still a sample: a recursion that turns back within 1,024 calls of passing the limit can be missed.

**Test.** `WarmJvmTest`.

# A warm runner hid a stack overflow

Status: fixed.

Found by a model, testing the workers. A recursion of 150,000 calls passed on a warm runner, and overflowed in its replay, as it does on a task manager.

**Cause.** The limit was 4 MiB, and compiled frames are several times smaller than interpreted ones.

**Fix.** The limit is 20,000 frames. Each method of the job's own counts its calls, as do the JDK's regular expressions and serialization. At [every 1,024th call](recursion-through-streams-passes.md) of one step, `StackDepth` counts the frames.
It notes the overflow before it throws, so no `finally` can hide it. The stack is now 6 MiB, so that the count comes first.

I dropped a small stack with a second try under `-Xint`: a right job with a modest recursion would have run every trial in the interpreter.

**Cost.** A counter at each call of the job's own code. A job that recurses deeper is now always inconclusive. [A library's own recursion is not counted](library-recursion-is-not-counted.md).

**Test.** `WarmJvmTest`.

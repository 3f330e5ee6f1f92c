# A window that writes every final total twice passes under stages

Status: fixed.

**Found by** a model, testing the oracle. An early trigger returned `FIRE` for any timer, so Flink's clean-up timer wrote each final total again. The job passed with "duplicates" proved, unless a shuffle lay before its sink.

**Cause.** With `early`, a firing with nothing new is a repeat only once the window's end has passed. The oracle learned that from the watermarks that a task sent over the network. A chain that ends in its sink sends none.
One with a later assigner sent its own, which were ignored, so that shape passed too.

**Fix.** The stage's own operator reports each watermark that it passes on, as the step `PASSED`. It also reports a timer that fires a window after its end, so a watermark that jumps over both timers hides nothing.
`ChainEnd` reports the watermarks of a chain with no outgoing edge, so the rules for tasks hold there too.

**Dropped.** A tap at the sink alone would have mended the first case, but an assigner or an async call in between changes what arrives there. The task's input watermark will not do either:
with interruptible timers, the operator may lag behind it.

**Cost.** One call for each watermark at each stage. An exported history has the new `stage-passed` lines. No verdict of the corpus turned.

**Test.** `AnyShapeIT.aFinalTotalThatFiresAgainFails`.

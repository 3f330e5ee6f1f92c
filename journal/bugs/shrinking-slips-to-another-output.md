# Shrinking could slip to another bug

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of earlier rounds, with a scripted lab and no real job. A loss in one output that needed a crash was shrunk to a loss in another that needed none.

**Cause.** A smaller trial counted if its finding had the same kind and symptom, whichever output or stage it named.

**Fix.** It must name the same ones. Two bugs with one kind, symptom, output and stage can still be taken for each other: a finding holds nothing else that stays the same as events are dropped.

**What that broke.** `ExplainIT` wants `gap-loss` shrunk to 20 events at most. Held to the window's output it stuck at 24, where one late event in the other output shows the same bug. So a row in a transaction that was never committed
may still move between outputs. Two sinks that strand their transactions for different reasons can thus be taken for each other.

**Test.** `ShrinkerTest`, which failed before. **Cost.** A bug that shows in several outputs may shrink a little less far.

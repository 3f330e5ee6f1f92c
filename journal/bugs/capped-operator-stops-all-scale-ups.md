# An operator that could not grow kept all others from growing

Status: fixed.

Found by a model, testing the fixes to trials. [Rescaling operators with their own width](own-parallelism-never-rescaled.md) caused it. Totals in operator state passed 100 trials beside a map with `setParallelism(3).setMaxParallelism(3)`.

**Cause.** A rescale adds as many tasks to every stage, so the least room limits all.

**Fix.** An operator with its own width keeps it, unless it has room to double. Such an operator is still never rescaled.

**Test.** `OwnParallelismIT`. Its first form held the capped map to the model, so its job failed with or without the fix.

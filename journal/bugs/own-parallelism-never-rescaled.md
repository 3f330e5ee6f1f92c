# An operator with its own parallelism was never rescaled

Status: fixed.

Found by a model, [mending the count of rescales](rescale-counted-but-not-made.md). A job that kept its keys' totals in operator state passed, because that operator had `setParallelism(3)`.

**Cause.** Only chains at the job's default were rescaled. An autoscaler, or a width that follows from the default, changes the others too.

**Fix.** They now gain or lose as many tasks as the rest. A right job may rely on some widths, so those stay, and are listed as before: 1, and that of a source, an asynchronous lookup or a custom partitioner.
The manual's cure for a lookup's watermarks needs that.

**Cost.** Such jobs get other trials. One that is never rescaled says `faults.exclude: [rescale]`.

**Test.** `OwnParallelismIT`.

# A wrong job passed in a small heap

Status: fixed.

Found by a model, stressing the product. Its `OutOfMemoryError` met a `finally` that threw something else. The job handled that by going on without the table that held its mistake.

**Cause.** We looked for the error in handlers that name it or a supertype.

**Fix.** The JVM itself makes a file when its heap first runs out (`HeapMark`). No later finding counts, no answer of that runner is believed, and the trial gets a larger heap or is inconclusive. That covers loading the job too.

I dropped watching `finally` blocks. It would miss the JDK's own, and such a handler covers its own first instruction, so a call there that overflows the stack loops for ever.

**Cost.** A look for one file in each execution.

**Test.** `GrowingHeapIT`.

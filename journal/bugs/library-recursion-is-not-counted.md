# A library's deep recursion could pass warm and overflow cold

Status: fixed.

Found by a model, mending the stack's limit.

**Cause.** [Frames were counted](warm-runner-hides-stack-overflow.md) only where the job's own code, a regular expression or Java's serialization took part. A recursion within a library met a limit in bytes.

**Fix.** `LibraryRecursions` counts the calls of a library's methods that can reach themselves within their class, and of those with a codec's or visitor's usual names, such as `write` and `serialize`.
That goes for the job's jars, and for Flink's Kryo, Commons, Guava and Jackson. The count is apart from the job's, so that a library's caches cannot move that.

I dropped counting every method. Each class would be parsed as it loads, and the stack would be walked every few records.

**Cost.** One more scan of each library class, and a counter in those methods. [Other cycles across classes came later](recursion-across-library-classes.md).

**Test.** `WarmJvmTest.aLibrarysOwnRecursionIsCounted`.

# A test of deep stacks fails if the compiler is slow

Status: fixed in 0.10.0.

**Found by** a model, running CI on a machine with a load of over 100.

**How it showed.** `LibraryRecursionTest.theJobsMethodsNoticeADeepStackOfTheJdks` saw no overflow at 30,000 frames, once.

**Cause.** The test chains the JDK's `andThen`, and expects Tidemark's count of frames to end it. Interpreted, that chain fills a trial's 6 MiB of stack before 28,000 links. Usually the JVM had compiled it on the way down. Here it had not, so the JVM threw its own error, which the test's caller swallowed.

**Fix.** The chain has 22,000 links. That is nearer to the limit of 20,000, and fits the stack even if nothing is compiled. The product is unchanged.

**Test.** The same one. A plain program with that stack overflows at 28,000 links under `-Xint`, and not at 27,000.

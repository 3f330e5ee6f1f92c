# The guard's digest broke a decoder's class by initializing it too early

Status: fixed.

**Found by** a model, testing the fixes to the guard on real Flink. A `JsonDeserializer` had a static zone, made from a setting that `open` puts in place. Where `main` and the tasks share a class loader, as in a MiniCluster, the job restarted for ever.

**Cause.** The digest [now enters such classes](guard-misses-decoder-that-a-library-calls.md), and read the constant. The initializer failed in `main`, and the JVM never tries one again.

**Fix.** In code that only a library calls, the digest takes the code of a constant's initializer, and not its value.

**Cost.** Such a constant that comes from a file or a property [can change unseen](guard-misses-shift-outside-the-code.md). The digest still initializes a class whose constant the job's functions read themselves, as it did before, and can break that one in the same way.

**Tests.** `StampsTest.aClassThatOnlyALibraryCallsIsLeftForTheTaskToInitialize`. `DecodersTest` edits such an initializer.

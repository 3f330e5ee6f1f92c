# A future hid a small worker's lack of heap

Status: fixed in 0.6.0.

Found by a model, testing the workers. A job with a fallback in `exceptionally` was saved as failing at 512 MiB, and passed at 2 GiB.

**Cause.** Only the handlers in the pipeline's own classes were watched.

**Fix.** The handlers of the host's classes are watched too, as are the JDK's futures, reflection, and any exception that is given such an error as its cause. A trial that met one ends as out of heap or stack, and later findings do not count. A lack of heap that the job itself caught used to be a refusal, which got no larger heap; now it gets one.

**Test.** `TroublesTest.itCountsEvenIfTheJdkOrAnEngineCatchesIt`, `HarnessTest.aLackOfHeapThatWasCaughtStillAsksForMore`. The finder's script passes. The case in `HarnessTest` was later seen to fail with the fix taken out. Flink's JSON deserializer with `ignore-parse-errors` was [tried later](../suspects-machines.md), and is covered.

**Rejected.** Noting the error where it is made: the JVM makes it ahead of time, with no constructor. A soft reference as a canary is also cleared when nothing runs out. **Cost.** More of Flink's methods are rewritten as they load; not measured.

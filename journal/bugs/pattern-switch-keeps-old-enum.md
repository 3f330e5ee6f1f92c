# A pattern switch on an enum failed a right job

Status: fixed in 0.6.0.

Found by a model, testing the workers. On JDK 25 it missed its case after a reset, and on 17 it did not link.

**Cause.** The JDK's call site keeps the constants that a reset makes anew, and Java 17's knows no constant among the cases.

**Fix.** Such call sites are linked by `Switches`, which compares class and name. A call site that does not link is no longer held against the job.

**Test.** `PatternSwitchTest`. The finder's script passes on both JDKs.

**Not covered.** Patterns of primitive types, which are a preview in Java 25.

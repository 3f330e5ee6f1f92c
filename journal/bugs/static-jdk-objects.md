# A static DocumentBuilder, Deflater or StringWriter passed

Status: fixed in 0.6.0.

Found by a model, testing suspected gaps. A static `DocumentBuilder` gave 30,253 wrong rows of 40,000 on Flink, and passed.

**Cause.** Ten types of the JDK were listed as unsafe, and all others were trusted.

**Fix.** `JdkSafety` lists what is immutable or thread-safe, and what the watcher can see change. Any other object of the JDK in a static field bars a pass, unless every use takes a lock. One with no fields at all is safe, which covers locks, comparators and most singletons.

**Test.** `SharedWritesTest`, with `deflater`, `writer` and `safeJdkObjects`.

**A judgement.** The XML factories are on the safe list. The JDK does not promise that, but a factory that is set up once and then only makes parsers is the usual right form.

The find's script shows the bug on 0.5.0, and not after the fix. With the fix taken out, the test fails.

# A few of the JDK's answers differed between workers

Status: fixed in 0.6.0.

Found by a model, testing the workers, beside [the order of copied maps](jdk-changes-map-order.md). `Locale.hashCode`, the order of `Properties.store`, and `\b` beside an accented letter differed between JDK 17 and 25.
A job whose rows depended on one of them got other digests on a worker with another JDK, and so an alarm, or a replay that differed.

**Cause.** A trial runs on the worker's own JDK, and only some of its differences were patched away.

**Fix.** `AnswersPatch` gives Java 17's answers. To look for more, 47 groups of ordinary calls were run in a trial on each JDK: hashes, seeded generators, orders of maps, formats, serialization, XML and more.
Six more differed, and are patched too: the orders of a copied `WeakHashMap` and of a `Hashtable` that is read, an annotation's text, `MessageFormat.toPattern`, a zone such as `GMT+01:02:03`, and the charset `default`.

**A trap.** JDK 25's hash of a locale ignores case, and its cache of locales relies on that. So the patch changes only what `Locale` gives out.

**Left.** Three of the groups still differ, by data that the JDK ships, as the manual says: what `EST` stands for, a `TimeZone`'s hash, and where `BreakIterator` parts flags. The search was a sample, so other methods may differ.

**Test.** `NewerJdkTest`, which also runs on a JDK 25 that is installed beside the build's own. Without the fix it fails there. With only a JDK 17 it cannot fail.

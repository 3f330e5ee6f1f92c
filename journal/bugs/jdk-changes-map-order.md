# A copied HashMap had another order on JDK 25 than on 17

Status: fixed in 0.6.0.

Found by a model, testing the workers. A seed saved on one raised an alarm on the other.

**Cause.** Later JDKs size a copy's table differently.

**Fix.** The patch gives them Java 17's sizes for copies and `putAll` of `HashMap`, `HashSet` and `ConcurrentHashMap`, and for a deserialised `HashMap`.

**Test.** `HistoryLeaks.ordersOfCopies` holds 50 sizes to Java 17's answer. It can fail only on a later JDK, and was run by hand on 25. The finder's script passes.

**[Still open](jdk-shows-through.md).** `Locale.hashCode`, the order in `Properties.store` and `\b` beside an accented letter differ between the JDKs as before. The manual lists them.

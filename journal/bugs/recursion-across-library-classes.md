# A recursion across a library's classes could pass warm and overflow cold

Status: fixed.

Found by a model, [counting libraries' recursions](library-recursion-is-not-counted.md).

**Cause.** A cycle through several classes was not counted if none of its methods had a codec's name. Nor was one wholly in the JDK, such as the hash of deeply nested lists.

**Fix.** Finding the cycles takes a call graph of the whole jar, which a worker has not fetched. So every method that calls an interface or a class outside the JDK is counted, but coarsely: the stack is measured at every 8,192nd such call of a step.
The JDK's lists, sets and maps count their `hashCode`, `equals` and `toString`.

**Cost.** Nearly every class of a library is now parsed as it loads, and most of its methods have a counter.

**Test.** `WarmJvmTest`.

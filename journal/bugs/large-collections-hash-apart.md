# Some equal collections and annotations still hashed apart

Status: fixed.

Found by a model, reading what [an earlier fix](equal-values-hash-apart.md) had left. All three cases reproduced: a `HashSet` did not find the twin of a list of 10,002 elements, of a set of Flink's Guava, or of an annotation, if that held a class or one of the JDK's enums.

**Cause.** `CollectionHashes` gave up after 10,000 elements, and saw only collections in the job's jars.

**Fix.** It walks up to 2^26 elements and 64 levels. The bounds remain for ranges that make their elements on demand, and for lists that hold themselves. It also covers annotations, and the Commons, Guava and Jackson that Flink brings.
The planner's collections are left alone, since no job gets one.

**Cost.** A library's large collection is walked [whenever its hash is new](kept-hash-is-walked-for-each-record.md).

**Test.** `EqualHashLeaks` and `HostClassesTest`.

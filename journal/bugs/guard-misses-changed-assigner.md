# The guard missed ordinary changes of a timestamp assigner

Status: fixed.

**Found by** a model, testing the guard on real Flink. A release moved its times back by ten minutes, in a computed constant, an inherited method, an override, or a subclass of Flink's
`BoundedOutOfOrdernessTimestampExtractor`. The guard dropped the next 20 events, which plain Flink counts.

**Cause.** `Stamps` looked for a method only in the class that a call names, and took a static's value only for the types of `java.time`.

**Fix.** It looks in that class's parents too, and follows each virtual call into the assigner and the objects that it holds. It takes the values of final numbers and texts, and the code of a held lambda.
Calls are matched by name and signature alone: a false match only adds code to the digest.

**Cost.** Reading a constant initializes its class in the client. Static objects and collections [came later](guard-misses-shift-outside-the-assigner.md).

**Test.** `StampsTest`.

# A Currency kept the hash of its runner's first trial

Status: fixed in 0.6.0.

Found by a model, testing the workers. A key that hashes a `Currency` passed, and a map of currencies did not replay.

**Cause.** The JDK keeps one object for each currency, and it is no constant, so it took a number from the first trial that met it.

**Fix.** It is hashed by its code, and salted as the JDK's enums are.

**Test.** `HashLeaks.ofCurrency` and `orderOfCurrencies`, in `LeaksTest`. The finder's script passes.

**Not done.** No general guard for other cached objects with identity hashes: Flink's own long-lived objects are hashed in every trial, so meeting an old number proves nothing.

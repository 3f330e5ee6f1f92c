# The guard dropped events if a decoder that only Jackson calls moved their times back

Status: fixed.

**Found by** a model, testing the fixes to the guard. A release corrected the zone in a class that `@JsonDeserialize` names. The guard kept its watermark, and dropped two events that plain Flink keeps. 0.7.0 drops them too.

**Cause.** `Slice` entered no method that only a library calls.

**Fix.** Where code that counts makes an object of the job, or has an annotation that names its class, the slice enters what that class overrides of a library's deserializer, converter, adapter, module, cache loader, `ThreadLocal` or function.

**Cost.** An edit to such a class can reopen windows once. [One that a library finds by its name is still not seen](guard-misses-shift-outside-the-code.md).

**Test.** `DecodersTest` edits a `JsonDeserializer` and a `ThreadLocal`.

# The guard restored no watermark in any deployment if a decoder held a `SimpleDateFormat`

Status: fixed.

**Found by** a model, testing the fixes to the guard. The same classes were deployed again from a savepoint, and a too-late event reopened a purged window.

**Cause.** [The digest of decoders](guard-misses-shift-outside-the-assigner.md) took the format's serialized bytes, which hold the time at which it was made. So do a `Calendar`'s.

**Fix.** `TimelessOutput` writes only their settings: pattern, zone, leniency and the rules of the week.

**Cost.** Any other value that differs in each submission, and that the decoding code reads, still counts as a change. The guard then acts as plain Flink does in a deployment.

**Test.** `DecodersTest` has both, unchanged and edited.

# A process's first JDBC trial "ran out of memory"

Status: fixed in 0.6.0.

**Found by** a model, while mending another JDBC bug. No release had it.

**How it showed.** Replaying a JDBC job was inconclusive, with a bare `java.lang.OutOfMemoryError`.

**Cause.** The new watch for swallowed errors counts any that becomes another's cause. H2 makes a spare one in an initialiser, and wraps it, to have it at hand.

**Fix.** `Troubles` passes over an `OutOfMemoryError` that has no message and that an initialiser made itself. The JVM's own have a message.

**Test.** `GeneratedColumnsIT`, as the first JDBC test of its process. It failed with only this fix missing.

**Cost.** None.

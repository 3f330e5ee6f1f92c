# A static passes under a lock that guards too little

Status: fixed.

Found by a model, testing [helpers under their callers' lock](helper-under-no-shared-lock-passes.md). A method passes that uses a static object under a lock for each key, such as `key.intern()`. So does a synchronized one that returns `BUILDER.append(x)`, which its caller reads with no lock.

**Cause.** `HeldLocks` takes a lock that it cannot name for the shared one. `FieldLocks` does not know that a call may return its receiver.

**Fix.** With [one rule for static fields](../one-rule-for-statics.md), no lock excuses a field.

**Test.** `StaticsTest`, the case `LockedByKey`.

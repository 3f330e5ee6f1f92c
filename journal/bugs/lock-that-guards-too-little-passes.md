# A static passes under a lock that guards too little

Status: open.

Found by a model, testing [helpers under their callers' lock](helper-under-no-shared-lock-passes.md). A method passes that uses a static object under a lock for each key, such as `key.intern()`. So does a synchronized one that returns `BUILDER.append(x)`, which its caller reads with no lock.

**Cause.** `HeldLocks` takes a lock that it cannot name for the shared one. `FieldLocks` does not know that a call may return its receiver.

**Why it is open.** Right jobs use locks with no name too, such as a singleton's own. Telling them apart needs the lock's identity in a trial, and that has not been tried. Neither has following such calls.

**Test.** `StaticIdiomsTest.aLockThatGuardsTooLittleIsTrusted`, which is marked as expected to fail.

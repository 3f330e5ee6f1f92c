# A flag for warning once was called racy

Status: fixed.

Found by a model, testing right uses of static fields. `if (WARNED.compareAndSet(false, true)) LOG.warn(...)` made a job inconclusive.

**Cause.** Any change of an atomic was reported, since each task manager has its own.

**Fix.** `WarningFlags` lets a private static `AtomicBoolean` pass if its value is only tested, and the branches of each test do nothing but log until they meet again. Allowing every atomic flag was the other way, but a header that only the first task emits is a real mistake.

**Cost.** A branch that calls the job's own code, but for a getter, is still reported.

**Test.** `StaticIdiomsTest`: `RightWarnOnce` and the nine idioms after it.

# A private helper under its callers' lock was called racy

Status: fixed.

Found by a model, testing right uses of static fields. A job was inconclusive if a private method used a static format, though only `static synchronized` methods called it.

**Cause.** Each method had to take the lock itself.

**Fix.** `HeldLocks` gives a private method the locks of its callers, and one lock must be held on every way to it. A lambda counts as called where it is made only if a method such as `forEach` or `computeIfAbsent` takes it at once.

**Cost.** A method that is not private still needs its own lock, since other files may call it.

**Test.** `StaticIdiomsTest`: `RightPrivateHelper` and the seven idioms after it.

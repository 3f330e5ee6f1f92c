# A private helper passed under a lock that did not guard it

Status: fixed.

Found by a model, testing [helpers under their callers' lock](helper-under-its-callers-lock-is-called-racy.md). One job called its helper under a lock for each key. Another's helper returned the static `StringBuilder`, which was then read with no lock. Both passed.

**Cause.** `HeldLocks` lent a helper any lock of its callers, and with it [two older gaps](lock-that-guards-too-little-passes.md).

**Fix.** A helper borrows only a class's lock or one in a static field, and none from a method that only tries for a lock. It must return nothing, or a plain value such as a number, a string or a date.

**Cost.** Any other helper must take the lock itself, or the job is inconclusive.

**Test.** `StaticIdiomsTest`: `RacyHelperHandsItOut` and the two idioms after it.

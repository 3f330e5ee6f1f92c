# A lock that was taken twice counted as none

Status: fixed.

Found by a model, testing [the fix that ends a hold at its release](use-between-two-locked-blocks-passes.md). A right job was inconclusive if it took a `ReentrantLock` twice, and used a static format between the two releases.

**Cause.** `LockedMethod` ended the outer hold at the inner `unlock()`.

**Fix.** A release ends no hold if the lock is held twice on every path to it, and another release follows.

**Cost.** One more pass over a method that locks.

**Test.** `StaticIdiomsTest`: `RightLockTakenTwice` and the three idioms after it.

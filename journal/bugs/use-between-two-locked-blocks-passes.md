# An unlocked static passed if its use lay between two locked blocks

Status: fixed.

Found by a model, testing the fixes to trials. A shared `SimpleDateFormat` was used between two `synchronized` blocks of one method.

**Cause.** `LockedMethod` ended every hold at the method's last release.

**Fix.** A hold leaves out all that a release of its own lock leads to, until that lock is taken again. `ControlFlow` follows the jumps. Ending it at the next release in the text would not do: an early `return` has a release of its own.

**Siblings.** A use between two holds of a `Lock`, and one in a `catch` around a locked block, passed too. So did [changes under a read lock](read-write-locks-are-misread.md).

**Cost.** None was seen.

**Test.** `StaticIdiomsTest`, with right twins that nest locks, return early, and let go within a loop.

# An unlocked static passes if its use lies between two locked blocks

Status: open.

Found by a model, testing the fixes to trials. A shared `SimpleDateFormat` is used between two `synchronized` blocks of one method.

**Cause.** `LockedMethod` ends every hold at the method's last release.

**Why it is open.** No fix has been tried yet. Each hold should end at its own release.

**Test.** `checks/open-bugs/run trial/use-between-two-locked-blocks-passes` shows it on the packaged product.

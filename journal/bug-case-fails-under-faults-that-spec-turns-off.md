# A mended case fails under faults that its spec turns off

Status: open.

**Found by** a model, testing the fixes to the gate.

**Kind:** false fail.

**Promise:** a case exits with 1 until the bug is fixed. A spec has faults.search: none, to test only logic. A case is saved of a row written twice, and the bug is
mended.

**Expected:** the case passes, as run does.

**Happens:** exit 1, by a restart that neither the spec nor the case has.

**Cause:** CaseFile.trialOn now always tries Neighbours.searched, and FaultSpec.searched forces the search on.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run gate-fixes/case-fails-under-faults-that-spec-turns-off` shows it on the packaged product.

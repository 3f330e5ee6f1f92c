# Another branch's watermarks fail a right job

Status: fixed.

**Found by** a model, testing the core. A window went by its source's watermarks. An unchecked branch, chained to that source, assigned faster ones, and every trial failed with `bad-watermark`.

**Cause.** Each edge out of a task reported its watermarks as the task's.

**Fix.** The plan names a chain's operators whose watermarks reach something that is checked. Only their edges report, and only such an assigner is watched. It costs nothing.

**Test.** `OtherHabitsIT.anotherBranchMayHaveItsOwnWatermarks`.

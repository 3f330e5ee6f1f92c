# Rows that stay two levels below a hidden folder count as committed

Status: open.

**Found by** a model, testing the fixes to file sinks.

**Kind:** false pass.

**Promises:** docs/flink-sinks.md: "file and folder have no leading . or _, and no suffix such as .tmp". 0.7.0 has it too. A team's own sink never moves its files out of
_work/ID/, or out of ID.tmp/.

**Expected:** lost.

**Happens:** PASS.

**Cause:** SinkDisk.UNFINISHED sees a hidden folder two levels up only by seven names (the journal accepts that), and no folder's suffix at all.

**Controls:** the right sink passes, and _work/ fails.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run files-fixes/hidden-folder-two-up-passes` shows it on the packaged product.

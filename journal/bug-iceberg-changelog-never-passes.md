# An Iceberg changelog without upsert mode never passes

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** a right job never passes.

**Promise:** "deletes are applied by Iceberg's rules"; docs/flink-iceberg.md lists no such limit. Needs mvn. A job writes a changelog (+I, -U, +U) with
equalityFieldColumns and without upsert(true), which is Iceberg's default way to take one.

**Expected:** PASS, as in upsert mode.

**Happens:** every trial is inconclusive, "simulated as appended to, or as upserted ..., and not as both".

**Cause:** VisibleTable.keyColumnsAfter fixes the key at the first commit. In this mode that has only position deletes, so the table is taken for append-only, and the
second commit's equality deletes are refused.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/iceberg-changelog-never-passes` shows it on the packaged product.

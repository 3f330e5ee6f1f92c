# A repeated Iceberg upsert is read as a delete

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** false fail.

**Promises:** "judged as a reader sees each commit". Needs mvn. A job copies payments into Iceberg and upserts them by id, which is the cure for the dead committer's
repeated commit (issue 14425). After every commit a reader sees each payment once. The output is at-least-once.

**Expected:** PASS, as the same job gets when it only appends, and so leaves real duplicates.

**Happens:** FAIL with wrong-total, for a row {@tombstone=true}, in every trial in which a commit is repeated.

**Cause:** VisibleTable.apply emits a tombstone for each removed row unless the guarantee is upsert, even if the same commit puts the row back.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/iceberg-idempotent-upsert-fails` shows it on the packaged product.

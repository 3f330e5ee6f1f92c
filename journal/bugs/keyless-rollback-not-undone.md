# A rollback was not undone in a table with no key

Status: fixed in 0.6.0.

**Found by:** a model, testing the clients and connectors.

**How it showed.** A right job failed once. After a rollback, an `UPDATE` still found the rolled-back row.

**Cause.** Changes were kept only for tables with a unique key, on the ground that nothing reads the others. `UPDATE` and `MERGE` do.

**Fix.** They are kept for every table. With no key, undoing a row reads the whole table, so that is put off until a statement looks at rows. A job that only inserts never pays for it.

**Test.** `TableContentsTest.aRollbackIsUndoneInATableWithNoKey`, which fails with the fix taken out. The tester's own job was not run again.

**What is left.** Rows of such a table take no locks.

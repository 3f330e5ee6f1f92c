# An upsert that was fenced with `CASE` failed

Status: fixed in 0.6.0.

**Found by:** a model, testing the clients and connectors.

**How it showed.** The JDBC example, with its fence spelled in `CASE`, failed with `wrong-total` in 8 of 100 trials. MySQL has no other spelling.

**Cause.** H2 reports an update that changes nothing. The row as it stood was then written with the lineage of the dead task's stale record.

**Fix.** An update that leaves the row as it was is no write, if it proposed other values in a checked column, or comes from a task that has been replaced. A live task's repeat of the same values still is one, since it makes a rolled-back row good.

**Test.** `TableContentsTest.anUpdateThatKeepsTheOldRowIsNoWrite_butARepeatIs`. It fails with the fix taken out.

**Cost.** On PostgreSQL such an update runs a second statement, to learn what it proposed.

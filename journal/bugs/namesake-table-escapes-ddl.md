# A namesake was compared in the place of the written table

Status: fixed.

**Found by** a model, testing scripts and recordings.

**How it showed.** A commit declared a narrowed `v2.charges` beside `charges`, and wrote to the new one. It passed. So did one with `CREATE TEMPORARY TABLE IF NOT EXISTS`.

**Cause.** Tables were kept by their last name, and the first of a name won.

**Fix.** `Definitions` finds a name as Flink does: by catalog and database, after `USE`, with temporary ones first, and in a view as of its creation. Two siblings showed and went with it: `ALTER VIEW`, and an `ALTER TABLE` after the `INSERT` that put the right topic back. Refusing every namesake would have been shorter, but would stop a right script with an unused one.

**Cost.** A job that uses two tables of one name is refused, since a spec and the stand-ins know a table by that name.

**Test.** `AgreedTablesTest.theTableThatCountsIsTheOneThatFlinkFinds`.

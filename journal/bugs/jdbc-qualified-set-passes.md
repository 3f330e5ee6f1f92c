# `DO UPDATE SET spend.cents = ...` passed, and PostgreSQL refuses it

Status: fixed in 0.6.0.

**Found by** a model, testing the connectors.

**How it showed.** The job passed, and on PostgreSQL 15 it cannot write one row.

**Cause.** The assignments went to H2 as they were, and H2 takes a table's name before the column.

**Fix.** `PostgresRules` refuses that with 42703, in an `UPDATE` too. Its sibling, a column that an upsert reads *without* the table's name, was inconclusive, and now fails with PostgreSQL's 42702.

**Test.** `PostgresDriverFidelityTest.anAssignedColumnIsBare_andOneThatAnUpsertReadsIsNot`, against the real server. Six of its eight statements failed before.

**Cost.** A field of a composite column cannot be assigned, but H2 could not create such a table either.

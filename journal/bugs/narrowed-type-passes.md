# A script that narrowed a type passed

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** A sink's `DECIMAL(18, 2)` became `DECIMAL(8, 2)`, a source's `DECIMAL(28, 6)` became `DECIMAL(18, 6)`, or joined `BIGINT` ids became `INT`. Each passed, and nothing was listed.

**Cause.** Only a value that overflows could show a narrowing, and such values were drawn only for a source's plain columns, up to 1e17.

**Fix.** Each column's type is [held to the agreed ones](../a-script-is-held-to-its-tables.md), down to the fields of a `ROW` and the items of an `ARRAY`. Values that show a narrowing are still drawn where they can be, and then the run fails. I did not try to draw inputs that overflow a sink: that means solving the query backwards, and a true value has only 18 digits.

**Cost.** These three commits are inconclusive, and not failed.

**Test.** `AgreedTablesTest.ofAllValuesTypesAndSizesOnlyTheFreeOnesMayChange`.

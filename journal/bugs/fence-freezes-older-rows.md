# The JDBC example's fence froze the rows from before it

Status: fixed in 0.6.0.

**Found by:** a model, testing the cures that the manual gives.

**How it showed.** A running job took the fence, and its table gained the column `writer`. On PostgreSQL the sum stayed at 660 of 900, with no error.

**Cause.** `EXCLUDED.writer >= spending.writer` is null for a row with no writer, so the update is skipped, for good.

**Fix.** The example and the manual compare with `COALESCE(spending.writer, 0)`. A default on the column would also do, but the statement is what people copy, and it is right for either table.

**Test.** `JdbcIT.theFenceLetsRowsFromBeforeItBeUpdated` upgrades to the example from a release that writes no `writer`. Without the `COALESCE` it fails with `lost`.

**For those who copied it.** Change the statement, and write the affected windows again.

# A right job failed once its table said `tinyint(1)`

Status: fixed.

**Found by** a model, testing the connectors. MySQL prints a `boolean` so, and the oracle got 0 where it expected false.

**Cause.** Only the word `boolean` made a column a flag.

**Fix.** Both spellings do, as for the driver.

**Cost.** A job that keeps small numbers in a `tinyint(1)` [then failed](mysql-tinyint1-number-fails-right-job.md).

**Test.** `MysqlTest.aBooleanMayBeSpeltAsMysqlPrintsIt`.

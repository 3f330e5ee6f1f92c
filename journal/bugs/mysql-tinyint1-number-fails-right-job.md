# A number in MySQL's `tinyint(1)` was read as a boolean

Status: fixed.

**Found by** a model, testing the fixes to the guard and the sinks. A right job wrote 0 or 1 with `setInt`, and failed with `n=0` against `n=false`. 0.7.0 passed it.

**Cause.** [The fix for booleans](mysql-tinyint1-fails-right-job.md) made every such column a flag.

**Fix.** The column is what the contract's formula for it computes. Under a query, a model or `compare`, it is what the job first writes: a boolean or a number.
Letting the oracle take 1 for true everywhere would pass a job that writes the wrong one to JSON.

**Cost.** A job that writes one kind where its query or model has the other must spell the column `boolean` or `tinyint` in its spec.

**Test.** `MysqlTest.aBooleanMayBeSpeltAsMysqlPrintsIt`.

# An XA sink that would wait on InnoDB's gap locks passed

Status: fixed.

**Found** by reading the code. An `UPDATE` or `DELETE` of a key that is not there locks the gap around it. A prepared transaction keeps that until its checkpoint completes, and inserts into the gap wait.

**Cause.** The simulation locked only rows and keys.

**Fix.** A prepared transaction holds its gaps, and an insert into one is treated as any wait for a lock. A short transaction's gaps are left out: the real wait is brief, and a trial cannot wait.

**Cost.** Gaps of a long transaction that is never prepared, and those of a search by no unique key, are still not modelled.

**Test.** `MysqlFidelityTest.aPreparedSearchThatFoundNothingHoldsItsGap`, against a real server.

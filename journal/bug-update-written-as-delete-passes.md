# An update that is written as a delete and an insert passes

Status: fixed in 0.7.0.

**Found by** a model, trying [a public report](https://github.com/apache/flink-cdc/issues/1898). A job writes a tombstone before each update, so a job that joins its topic sees each row vanish. It passed 32 of 32 trials as an upsert.

**Cause.** Only a key's last row was compared.

**Fix.** `ledger/Deletes` reads each key's surviving writes in order. A row may vanish and come back as often as the model deletes it. It counts deletes, and does not pair them, since a model need not give an upsert's earlier rows.
A repeated tombstone, a clean-up of what a rolled-back history left, and a delete and an insert in one transaction of a table do not count. If the model's timers race after a restore, each race allows one more.

A query gives only the last rows. `LastingRows` reads from its plan whether any event could take a row away. If none can, no tombstone is allowed, not even before a key's first row: nothing is late under a query, so a window's row has no update that would show the mistake. Otherwise any is, since Flink's own plan for `HAVING` writes such tombstones.

**What failed.** We first applied the rule to sessions too, where a session with the same bounds came back. That failed a right job of the tests: it deletes every session that a late event merges with, also when the bounds stay.
That is a merge, which the contract does delete. Formulas allow no other tombstone, so they needed no change.

Of 120 generated jobs, 15 could have this mistake under a model or a plain query, and 13 fail. One totals other totals, for which Flink's own plan deletes. The other never updates a row.

**Limits.** Under a model, a tombstone before a key's first row passes. It deletes nothing, and a job may send one where its model knows that there is no row. Under `compare` the run without faults has the same deletes, so [another rule](bug-unpredicted-order-passes.md) applies.

**Tests.** `DeletesTest`, `LastingRowsTest`.

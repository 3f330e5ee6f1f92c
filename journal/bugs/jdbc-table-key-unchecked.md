# A JDBC table that overwrote or doubled windows passed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** The JDBC example passed 20 of 20 trials with `PRIMARY KEY (card)`, where each minute overwrites the last, and also with no key at all.

**Cause.** The oracle got each row as it stood after a write, and never learned which row that write had replaced. It judged the log, not the table.

**Fix.** `TableRows` numbers the table's rows, and an upsert's row carries its number as a record key. The rules for a compacted topic then apply: two identities in one row are `lost`, and one identity in two rows is `duplicate`. `assume.uncompacted-outputs` does not lift them, since a table is no topic. The number is kept out of the row's fields, or `compare` would see it differ between runs.

**The first fix left two cases inconclusive.**

- *An output that is no upsert.* We argued that nothing tells whether the key or the guarantee is wrong. But either way the job breaks its contract. That rule also looked only at a task that wrote over its own row, so an id from a counter that a restart sets back still passed. Now `OverwrittenRows` holds, under any contract, that the table in the end has the values of every write that survived. What was rolled back may be written over, and so may ignored columns.
- *An upsert after an interval join.* We took it that a row's partner must be known. Counting is enough: `PartnerRecords` wants a record key for each partner whose row differs, and no more keys than partners. It serves Kafka's upserts too, which no longer need `uncompacted-outputs`. My first count took only the partners that are surely owed a row, and a property test showed histories that this missed.

**Test.** `JdbcIT.aKeyThatIsTooShortOverwritesWindows`, under all three guarantees, and `aTableWithNoKeyKeepsEveryVersionOfAnUpsert`; `OverwrittenRowsIT`, with the counter and a right twin; `JoinedUpsertTest.afterAnIntervalJoin_aTableNeedsOneRowForEachPartner`, on scripted histories only. `PostgresDriverFidelityTest` has the fences and the table with no key. Without the rows' numbers, the keyless `JdbcIT` case fails.

That fix [missed equal rows](equal-rows-overwritten-pass.md), and [failed a right job](overwrite-of-unread-row-fails-right-job.md).

**Cost.** One map entry for each row of the table, and a copy of each write if the output is no upsert.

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

**Limits.** Under a model, a tombstone before a key's first row passes. It deletes nothing, and a job may send one where its model knows that there is no row.

**Tests.** `DeletesTest`, `LastingRowsTest`.

## Under compare

The run without faults has the same deletes, so it says nothing. One delete is needless whatever the job means: that of a row which the same record or timer writes again (`ledger/SplitUpdates`).
At first that rule spared too many jobs.

| Spared at first | The wrong job that passed | Now |
|---|---|---|
| Any job with a planned operator | SQL totals, `toChangelogStream`, and a sink that writes each `UPDATE_BEFORE` as a tombstone | Spared only once the plan itself takes a row back: it emits a `DELETE`, or a retraction passes a filter, a join or a ranking (`plan/Retractions`) |
| Any job that once put a row in the place of another key's | An account moves to another desk, and every plain update is a delete too | Spared only if the job has Flink's session windows |
| A database, where any delete was inconclusive | None, but no right job that deletes could pass | Each commit's net changes meet the same rule. A delete and an insert in one transaction pass |

**What no trial can decide.** Each case has two jobs that write the same records for every input and schedule. One is right and one is wrong, and `compare` is given nothing but the job.

| The records | Right, if the team means | Wrong, if it means |
|---|---|---|
| A delete, and the row again for a later record | An account closes and reopens | The account never closes |
| A delete and an insert from a script's `HAVING SUM(cents) < 100`. The filter sees the old and the new total one at a time, so Flink has no other plan | Rows leave the result | They never do, and the filter is the mistake |
| A session's delete, and its insert with the same bounds | Delete what an event merges with, which the contracts for sessions allow | Update in place |
| A delete and an insert from a database sink that holds rows back | Two records caused them | One did. Flink's `JdbcSink` flushes each record in half of the seeds, and those decide it |

Failing these would fail right jobs. Calling them inconclusive would bar every filtered total. So the verdict lists "whether each delete is needed" as not checked, and names the cure, a model. A query decides the second case too.

**Tests.** `MadeOrderTest`, `NeedlessDeletesIT`.

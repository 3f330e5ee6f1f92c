# `DELETE` and `MERGE` found other rows than on PostgreSQL

Status: fixed in 0.6.0.

Found by a model, writing the fidelity test that [deletes had lacked](merged-sessions-stay-in-table.md).

**How it showed.** Random statements from three connections got other replies than from PostgreSQL 15:

| Statement | PostgreSQL | The simulation |
|---|---|---|
| A `MERGE` whose source meets one row twice | Error 21000 | Deleted it, and went on |
| One that meets a row which another transaction has changed, in a table with no key | Waits | Went ahead |
| A `DELETE` of a row whose twin is not yet committed | Deletes the committed one | Could tell the oracle of the other |

**Cause.** H2 takes a `MERGE`'s source row by row, and each sees what the last has done. And all transactions share H2's rows, which is right only
for statements that find their row by a locked key.

**Fix.** `PostgresMerge` matches the source first. Other transactions' changes are taken out while a statement searches the table, so it finds the
committed rows, and meets the locks on them. A row with no key is locked by its values. `TableRows` knows whose each of several equal rows is.

**Tests.** `PostgresFidelityTest.soAreThoseOfDeletes`, with and without a key. Both failed before, and pass 300 scripts. No whole job was found whose outcome
changes: on Flink, a `MERGE` that replaces a session's parts passes 6 of 6 trials before and after, and one that counts on seeing its own delete fails 6 of 6.

**What failed.** The first translation raised 21000 before it had met any lock, where PostgreSQL waits first. With 500 scripts, the old comparison
also took the simulation's `deadlock` for a difference from a wait. It is the same wait, seen to be endless.

**Two siblings, mended later.** No whole job was run for either.

- A `MERGE` whose source is a table or a function was left to H2. It is now matched first too (`PostgresStatementsFidelityTest.aSourceWithoutBracketsIsMatchedFirst`). One whose source is a bare join, or has no name, is inconclusive.
- MySQL's statements rightly see the newest rows, but must wait for them. The simulation went ahead past a row that another had deleted or changed out of the condition, and deleted an uncommitted row that has no key.
  MySQL 8.4.2 waits in all three cases, under repeatable read and read committed, and now the simulation says that it would (`WaitsTest`).

**The test itself.** A reader found that it took any `deadlock` for a wait, and did not bound the needless waits of deletes. A deadlock now counts only for a client that holds a prepared transaction, and the bound holds for all scripts.
The simulation passed the stricter form unchanged.

**Cost.** A statement that searches is run twice while another transaction has inserted rows, and takes time for each of their changes if it may meet one.

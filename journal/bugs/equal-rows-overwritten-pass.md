# A key that was too short passed, if the rows that shared it were equal

Status: fixed in 0.6.0.

**Found by** a model, testing the fix of [the table's key](jdbc-table-key-unchecked.md).

**How it showed.** A table keyed by card and amount held 9 rows for about 120 payments, and passed as at-least-once. With `DO NOTHING`, which leaves the same table, it failed.

**Cause.** Each rewrite of equal values counted as a delivered row. I had called that undecidable, since a reader cannot tell the second row from a repeat. But the contract knows how many it owes.

**Fix.** The judge is no longer shown a write that leaves a row as it was (`OverwrittenRows`). So every contract counts the table's rows, with or without lineage.

**Equal events.** That alone fails the usual idempotent sink in most seeds: the workload has events that are the same in every field, and a key on the content gives them one row.
We hold that sink right. Such events are what a producer's retry looks like, and no key of their fields could do better. Where each must count, the input has an `id`, and then none are equal.
So `SharedKeys` executes the trial again with one event of each kind, and that execution must give every row. It does so only if the table merely lacks rows, and if
even a run without faults has statements that add no row. Otherwise a row that a fault lost would get a second chance, and a job that drops equal events itself would pass.

This also mends a right job that 0.5.0 failed: the same sink with `DO NOTHING`.

**What failed.** A first fix went by lineage. It saw nothing under `compare`, after a join, or in a batch, which the report's seed 0 has. Counting the distinct events
behind each owed row needs code in four judges, and neither a query nor a model knows them.

The new fix then failed a right window job in 4 of 150 seeds, and with `DO NOTHING` in 11. A row from before a restart had the sum of the replay's, but from other events, and the oracle waited for a write that it was not shown.
So under `window` and `stages` the first write that meets a rolled-back row is shown, and so is each total of one window. An insert that meets its own row counts as such a write, whether it does nothing or breaks the key.
That let one row of the table count twice: a job that lacked 6 equal rows passed after one restart. Now the rolled-back write no longer counts once another has taken its row over.
An insert that looks for its row first, by `WHERE NOT EXISTS` or `MERGE`, proposes none, and still failed. It is now run on an empty copy of the table, to learn its row.

Leaving the equal events out also hid their loss in a job's other outputs. So where there are others, one more execution has the whole input, with each write to the table shown as a new row, and what they lack stands.

**Not decided.** Under `compare` with no query, a key that is too short for equal rows passes, as any mistake does that is the same without faults.
The same job is right if its table is meant to be a set, and that contract does not say.

**Test.** `EqualRowsIT` has the short key under a query, in batches, with no formulas and after a join; the right sink with both statements; a window's equal totals under four statements; the loss after a restart; and a job that drops equal events, before that table or another.
`OverwrittenRowsIT.andUnderAQuery` was the test that was expected to fail. All were seen to fail without their fix, but for the right join. The insert that breaks the key has no test.

**Cost.** Three or four executions for a trial in which equal events share a row, and two for one that fails `lost` with repeats in its table. The digests of the former are those of the input without the equal events.

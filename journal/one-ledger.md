# One ledger for all contracts

**Problem.** The rules for an output stood three times: for a window, for stages, and for whole rows under a model, a comparison or a query. A review put 29 bugs down to a rule that one contract lacked. Order and deletes
would have been three more copies each.

**Decision.** A contract predicts rows, and says which of them a committed row is. `oracle/ledger` applies the guarantee. `Account` lists its rules, and each is one file.

## Where to cut

| Option | Why not, or why |
|---|---|
| One table of expected rows, which the ledger also matches | The three match in three ways, each for a reason. A window accepts nine rows in ten by columns, inside its panes. A model is run hundreds of times in a search over races, and each run is compared by one sort, with a tolerance |
| Only shared helper functions | Each contract would still have to remember each rule |
| **The contract matches, and posts the pair** | Chosen. It fills in an `Expected` and a `Write`, which are reused cursors, and the ledger does the rest. A contract that predicts as the trial runs also gets its matching, from `OpenRows` |

## What has moved, and what has not

| Rule | `window`: results | `window`: side outputs | `stages` | Model | `compare`, query |
|---|---|---|---|---|---|
| Duplicate, lost, phantom (`Counts`) | Yes | Yes | Yes | Yes | Yes |
| Which row is which (`OpenRows`, `Entries`) | Its panes | Yes | Yes | `Difference` | `Difference` |
| An upsert's last row (`LastRows`) | No: `LastTotals` | | Yes | No: `RowTable` | No: `RowTable` |
| A rolled-back row against its own history | No: `UndoneTotals` | Its fields only | No: `UndoneRecords` | No: `UndonePredictions` | |
| A window's updates in order (`WriteOrder`) | Its test only | | Yes | No: `LateUpdates` | |
| [A key's order](bug-key-order-broken-passes.md) (`WriteOrder`, `KeyWriters`) | Yes | Late rows | Yes | Yes | Writers only |
| [Deletes](bug-update-written-as-delete-passes.md) (`Deletes`) | Sessions, as before | | Sessions, as before | Yes | A query |
| [Deadline](one-deadline.md) (`Deadline`) | Yes | Late rows | Yes | Yes | A query |

The ledger says whether a rolled-back row may stay. Playing its history again is prediction, and stays with each contract. The window's own rules go when `window` becomes a short form of `stages`, which [it has not](flat-stages.md#why-window-is-not-a-short-form).

`Entries`, and the state of each key in the rules for order and last rows, are flat and spill. So do [a stage's records](flat-stages.md), and the batches that hold some key's last row. The index by address does not, nor do a model's or a query's rows.

## What it cost

`trial/oracle` did not shrink. Its sources had 21,627 lines in 0.6.0, and have about 23,500, with this release's other checks. Twelve classes went, but order, deletes and the finer deadline are new, and a seam costs lines where a copy cost none.
The usual rows of a window meet the ledger once for each window and batch, and not once each. So `flink-risk` costs what it did: 4.19, 4.41 and 4.28 CPU-seconds a trial, against 4.37, 4.17 and 4.46 for 0.6.0.
Those are alternate runs of `checks/bench/per-trial` on a busy machine, with this release's other changes in them. `stages` was not timed.

## Proof

The corpus was run after each of the two steps: 1,075 verdicts, and then 1,152, with the planted bugs among them. Outcomes and kinds of finding stayed, but for the three held jobs that [the deadline](one-deadline.md) now fails.
Six other jobs differed in the second run, since their inputs had changed meanwhile. The build without this step gave the same bytes for them. The planted bugs' rates over many seeds were not measured again.

Two bugs showed on the way. A model with an unchecked output crashed the harness, since one deadline class numbered rows that no table kept; that class is gone. And a rolled-back tombstone for a key that never had a row
failed a right job under a model, since it has no fields to compare. It deletes nothing, and now passes.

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
| [A key's order](bugs/key-order-broken-passes.md) (`WriteOrder`, `KeyWriters`) | Yes | Late rows | Yes | Yes | Writers only |
| [Deletes](bugs/update-written-as-delete-passes.md) (`Deletes`) | Sessions, as before | | Sessions, as before | Yes | A query |
| [Deadline](one-deadline.md) (`Deadline`) | Yes | Late rows | Yes | Yes | A query |

The ledger says whether a rolled-back row may stay. Playing its history again is prediction, and stays with each contract. The window's own rules go when `window` becomes a short form of `stages`, which [it has not](flat-stages.md#why-window-is-not-a-short-form).

`Entries`, and the state of each key in the rules for order and last rows, are flat and spill. So do [a stage's records](flat-stages.md), and the batches that hold some key's last row. The index by address does not.

Under a model, a comparison or a query, the arrivals, the writes, the predicted terms and the numbers that may have a tolerance spill too. A row's hash stays, since a comparison sorts by it.
Pairs are found in the order of those hashes, which would read a page for each, so they are posted in the order of the commits. Pages are never given back, so of a search's hundreds of predictions only the first keeps its terms.
A team's `breach-alerts` with 10 million events ran out of a heap of 640 MiB, and now passes in it. With 2 million it went from 11.2 to 10.2 CPU-seconds, and `flink-json` under `compare` from 9.5 to 10.1.
Those are single runs of two seeds on a busy machine, with other changes in them.

## What it cost

`trial/oracle` did not shrink. Its sources had 21,627 lines in 0.6.0, and have about 23,500, with this release's other checks. Twelve classes went, but order, deletes and the finer deadline are new, and a seam costs lines where a copy cost none.
The usual rows of a window meet the ledger once for each window and batch, and not once each. So `flink-risk` costs what it did: 4.19, 4.41 and 4.28 CPU-seconds a trial, against 4.37, 4.17 and 4.46 for 0.6.0.
Those are alternate runs of `checks/bench/per-trial` on a busy machine, with this release's other changes in them. `stages` was not timed.

We then looked for repetition again. A search for equal lines found little but constructors and forwarded calls. Reading found three real ones, which went: a second log of the stages' steps, the intake of unreadable and filtered events,
and a model's own loop over dead letters. They were about a hundred lines. **The aim of being smaller than 0.6.0 is missed by some 6,500 lines.** Only the window's judge is that large, and [it stays](records-in-flight.md).
A model's `LateUpdates` stays too: only the model can say which row replaces which, and without it an update could overtake a timer's row unseen.

## Proof

The corpus was run after each of the two steps: 1,075 verdicts, and then 1,152, with the planted bugs among them. Outcomes and kinds of finding stayed, but for the three held jobs that [the deadline](one-deadline.md) now fails.
Six other jobs differed in the second run, since their inputs had changed meanwhile. The build without this step gave the same bytes for them. The planted bugs' rates over many seeds were not measured again.

Two bugs showed on the way. A model with an unchecked output crashed the harness, since one deadline class numbered rows that no table kept; that class is gone. And a rolled-back tombstone for a key that never had a row
failed a right job under a model, since it has no fields to compare. It deletes nothing, and now passes.

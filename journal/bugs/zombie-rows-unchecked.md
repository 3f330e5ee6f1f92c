# Some rows of a rolled-back history were not held to that history

Status: fixed in 0.6.0.

**Found by** a model, while it mended [rolled-back rows with impossible values](rolled-back-values.md). Under `at-least-once` or `upsert`, a wrong row passed if a
zombie wrote it and some schedule could have given it. Under a `model` any row of a zombie passed, and so did those of a history whose timers raced, and an upsert's that a later
row replaced. So did those of `logic` after a join that drops unmatched results.

**Cause.** A zombie's line to the oracle was cut, and each checker took a history to end at its restart.

**Fix.** The line stays open, and `ZombieMonitor` adds to the `LostHistory` of its restart. A row finds that history by its stretch, so a call that lands after its
task's death is covered too. All three checkers read it at the end of the trial:

- A window's panes are saved at each restart, since they have moved on when the zombie wakes. A joined row must have some partner of its key within the join's bounds.
- A model is run under the outcomes of its races, a key at a time, until one gives the row.
- A model need not give an upsert's earlier rows. So the rolled-back ones are asked of it only if it gives all that survived.

**A trap.** Once a zombie's history is known, its stale upsert *is* right for that history, and would have gone from inconclusive to a pass. So such a last row must also
be what the model ends with when that history is given the remaining events. Under `stages` the old rule for last rows stands.

**Test.** `ContractsAgreeTest`, whose scripted job now leaves zombies that work on, with no cell left out. `UpdatesAndZombiesIT` has a Flink job that goes wrong only as a zombie: it passed 24 of 24 trials under each contract, and now fails 21 or 22. That test fails under all three contracts if a zombie's rows are kept from the oracle.
`LostHistoriesTest` has racing timers and partners, and fails with those checks taken out.

**Still listed as not checked:** which of the possible partners a rolled-back row has under `contract.join`.

**Cost.** With an output that is not exactly-once, each restart copies the open panes and the undone arrivals, to disk past the budget. I did not time it. No trace changes.

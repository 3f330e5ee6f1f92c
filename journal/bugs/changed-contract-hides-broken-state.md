# A commit that changes its contract passes with misread state

Status: fixed in 0.10.0.

**Found by** a model, testing the connectors.

**How it showed.** A commit adds a column, and also keeps its sums in another unit in the state that it takes over. Each window that is open at the upgrade gets a wrong total. The result says `NOT PROVED`, and the exit code is 0.

**Cause.** When the contract changes, `Succession` falls back on a `BareRestore`, which judges no row. That gap bars no pass.

**Fix.** The gap bars a pass until the spec assumes `compatible-state`. If the deployed release fails the contract even on a few events without faults, one such trial is enough, since the trials that do judge an upgrade are then only those where it came too early to matter.
If that release only has a rare bug, the other trials' upgrades count.

Judging the shared fields was not tried. A new formula may rightly give a window that is open at the upgrade a value that neither release would give by itself.

**What is left.** The right commit is inconclusive too, until it has that line.

**Test.** `GapsIT.aGapBarsAPassUntilItIsLifted`, for `ROWS_ACROSS_UPGRADE`.

# Under stages, an output could end with a window's older total

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A `rebalance()` after a window let two updates overtake each other. The job passed 8 of
8 trials under `stages`, and failed 8 of 8 under `window`.

**Cause.** The order of writes was looked at only for an upsert. The rule for exactly-once outputs was private to the window's
checker.

**Fix.** `UpdateOrder` holds the rule for both. Under stages each firing has a number, which follows its total through joins and
maps. It also holds under `rows: any`, as `init` drafts it, for firings that emit one record. A row that fits two records is left
out, since it is unknown which is its own.

**Test.** `ContractsAgreeTest`, with `REORDER`.

**Not mended by this.** `compare` and `model` compare rows in any order, as the manual says. Each verdict now lists that.

**Cost.** A small map for each open window that can fire again.

# A lack of heap failed a right job that adds events up before its window

Status: fixed in 0.6.0.

Found by a model, testing the newest fixes on small runners.

**How it showed.** The job passed with `--heap 1024`, and failed every trial with `--heap 256`.

**Cause.** A trial that runs out of heap, or is stopped, fails if it has a finding by then. But [such a job](sums-before-the-window-are-lost.md) always has one in its
first execution, which a second withdraws. The same held for rows that wait for a timer or share a table's row, and for the findings of executions that are not the seed's own.

**Fix.** Only a finding that nothing later could withdraw outlives a stop: `Withdrawal.isCertain` and `Progress.aside`. Otherwise the trial is inconclusive, and gets more heap.

**Test.** `SumsBeforeTheWindowIT.aRightOneThatRunsOutOfHeapIsNotBlamedForEventsThatSeemedLost`, which got failures before.

**Cost.** A wrong job that first loses a row and then hangs is inconclusive, where it failed.

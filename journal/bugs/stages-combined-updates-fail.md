# Combined updates fail under stages

Status: fixed.

**Found by** a model, testing the oracle. An operator wrote each window's newest total once a minute. The manual allows that, and it passed under `window`. Under `stages` each firing was owed a row.

**Fix.** A total is not missed if a later one of its window was written, or of a session that merged it. That does not hold if a firing may empty the window, or if the row lies in a transaction that was never committed.

**Dropped.** Excusing a total as soon as the next one fires would have taken its deadline away.

**Cost.** One row that spills for each window with an update. A job that loses only superseded totals now passes, as under `window`.

**Test.** `OtherHabitsIT.updatesMayBeCombined`.

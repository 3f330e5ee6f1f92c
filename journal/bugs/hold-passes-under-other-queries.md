# Held rows passed under a query of sessions, running totals or as-of joins

Status: fixed.

**Found by** a model, reading what earlier fixes had left. A job that held each row for 20 minutes passed, and nothing was listed.

**Cause.** Only `TUMBLE`, `HOP` and `CUMULATE` over plain events gave a row a due time.

**Fix.** A session is due at its end. A row that stands for one event and needs no later one is due at that event (`EventRows`). That covers `OVER` in the order of event time, a deduplication that keeps the first, an as-of join, and windows over those.

**What no trial can decide.** A mere copy, or a `GROUP BY` with no window, says nothing of time: the same jar is right for [a delayed tape](../one-deadline.md). A plain join may wait for as long as partners can come. A pass now lists that, as under `compare`.

**Cost.** A job that waits on purpose under such a query needs `max-delay`, as under a model.

**Tests.** `ClosedWindowsTest`, `ExcusesIT.heldRowsFailUnderSessionsAndRanks_unlessTheWaitIsStated`.

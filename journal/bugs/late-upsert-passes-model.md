# An upsert whose every last row came only at the end passed under a model

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. A payment is `HELD` at once, and `RELEASED` a minute later. The wrong job waits 16 hours. With an exactly-once output it failed, and as an upsert it passed.

**Cause.** An upsert may skip rows, so [the rule for overdue rows](model-passes-silent-job.md) asked only for one timely row of any key. The `HELD` rows were enough.

**Fix.** In `TimelyRows`, which a query's windows share. The same job had passed under a `TUMBLE` too, and now fails there. A row that was due in the first half, and is still its key's last at the end, must have been written in time.
The finder also suggested asking some row of every other key. That would fail a right job that writes a key only once it is quiet, so it was left out.

Under a query with no window, the same job passed too. That run is now inconclusive, since [its timer never fires in time](short-cleanup-timer-passes.md) and such a query says no time.

**Test.** `LateRowsIT.anUpsertsLastRowIsDueThoughItsEarlierOnesCameInTime`.

**Cost.** One more comparison of tables for each upsert.

# Successive transactions got the same `now()`

Status: fixed.

**Found by** a model, testing the connectors. A history table with the key `(card, recorded_at)` failed on a duplicate, which a real server never makes.

**Cause.** Both databases read the trial's whole milliseconds, and a backlog is written within one.

**Fix.** `ServerClock` counts microseconds, and gives each request a later one than the last.

**Cost.** A column that the database stamps now has digits below a millisecond, as in production.

**Tests.** `ReplayTest.noTwoTransactionsShareATime` and `MysqlTest.noTwoStatementsShareAMicrosecond`.

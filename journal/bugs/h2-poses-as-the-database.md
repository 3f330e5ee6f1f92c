# H2 stored other values than the database that it stood for

Status: fixed in 0.7.0.

**Found by:** a model, comparing trials with real PostgreSQL and MySQL servers.

**How it showed.** As false passes and false fails.

| Database | A wrong job passed | A right job failed |
|---|---|---|
| PostgreSQL | A float into `numeric`; a day cut in the session's zone; `round` of a double; backticks; `NOT NULL` and `CHECK` on a row that conflicts | A text cast to `jsonb` in a `MERGE`; a week, which began on Sunday if the runner's first trial had drawn `en-US` |
| MySQL | A time with a `Z`; a reserved word as a name; an ambiguous column beside a row's alias | Text for a `json` column; `REAL`; `FROM_UNIXTIME`, with a fraction or in another zone |

**Cause.** H2's modes accept another database's syntax, and keep H2's meaning. We had mended the differences one by one.

**Fix.** [PostgreSQL is real](../real-postgres.md). [MySQL takes only what a generated test holds to the real one](../mysql-interpreter.md). H2 is gone.

**Tests.** `RowsTest`, `ReplayTest`, `MysqlTest` and `MysqlFidelityTest`.

**One report was wrong.** A job that stores `? / 60.0` in a `float8` was said to be right against the query `cents / 6e1`, and still fails. PostgreSQL divides as `numeric`, so 118 / 60.0 is
1.9666666666666667, which becomes the double 1.9666666666666668. The query's quotient of doubles is 1.9666666666666666. The table really does differ, in the last place, and such an output needs a `tolerance`.

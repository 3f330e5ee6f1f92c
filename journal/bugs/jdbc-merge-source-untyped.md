# A `MERGE` that PostgreSQL refuses at its first row passed

Status: fixed in 0.6.0.

Found by a model, testing the JDBC sinks against PostgreSQL 15.

**How it showed.** `USING (VALUES (?, ?, ?)) AS s (card, start, cents)` with `setTimestamp` passed. PostgreSQL answers `operator does not exist: timestamp with time zone = text`.

**Cause.** Only the parameters of a plain `INSERT`, and of `column = ?`, were held to their columns' types. In a `MERGE`'s source the server takes one with no type for text.

**Fix.** `MergeSource` follows a bare parameter from the source to the columns that it is compared with, assigned to or inserted into. A `MERGE`'s own `INSERT`, and `? = column`, are checked too.

**Test.** `PostgresStatementsFidelityTest.aParameterInAMergeHasTheTypeThatItHasThere`. Five of its seven forms differed before.

# An upsert that merges `jsonb` documents with `||` failed

Status: fixed in 0.6.0.

Found by a model, testing the JDBC sinks against PostgreSQL 15.

**How it showed.** `SET doc = spend.doc || EXCLUDED.doc` failed every trial with a row that could not be read.

**Cause.** H2 joined the two texts.

**Fix.** `PostgresJson` merges columns and `jsonb` parameters as PostgreSQL does. With any other operand that holds a document, the trial is inconclusive.

**Test.** `PostgresColumnsFidelityTest.documentsAreMergedAlike` compares objects, arrays, a number and a null with a real server.

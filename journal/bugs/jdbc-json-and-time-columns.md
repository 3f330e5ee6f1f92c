# A right copy into a `jsonb`, `time` or array column failed

Status: fixed in 0.6.0.

Found by a model, testing copies into tables.

**How it showed.** Every row was `wrong-total`, with no fault. `{}` was read as `'e30='`, 24 ms after midnight as `"00:00"`, and an array as `[Ljava.lang.Object;@211ef0df`.

**Cause.** H2's own values went to `JsonRows`: JSON as bytes, and a time or an array as an object that it did not know. A bare `time` of H2's has
whole seconds, where PostgreSQL's has six digits. A `java.sql.Time` lost its milliseconds too.

**Fix.** A document is written as itself, an array as a list, and a time as its milliseconds since midnight, as a query gives it. A bare `time` is `TIME(6)`.

**Tests.** `PostgresColumnsFidelityTest`. The three jobs that showed it pass.

**Not done.** `text[]` and `createArrayOf` are still not simulated, and such a trial is inconclusive. A copy of Avro's `time-micros`, or of a text, into a `time` column was not tried.

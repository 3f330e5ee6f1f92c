# `?::numeric / 100` was taken for an endless loop

Status: fixed in 0.6.0.

**Found by** a model, testing the connectors.

**How it showed.** Every trial of a right job was stopped for making no progress.

**Cause.** H2's bare `numeric` has 100,000 digits. It pads each quotient to those, and then strips the zeros one by one.

**Fix.** In tables and statements it has 60. The same report named plain statements that H2 could not parse, and they run now: columns named `key`, `value` or `minute`, `to_timestamp` of a number, and MySQL's alias of the proposed row. So does an upsert with no list of columns.

**Test.** `PostgresDriverFidelityTest.aQuotientOfABareNumericHasFewDigits`. My first test compared one quotient with PostgreSQL's, and passed without the fix, only slowly.

**Cost.** A quotient that is stored in a bare `numeric` has more digits than PostgreSQL gives it.

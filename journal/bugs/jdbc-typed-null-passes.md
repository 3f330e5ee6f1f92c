# A null of the wrong type, or a boolean for a number, passed

Status: fixed in 0.6.0.

**Found by** a model, testing the JDBC sinks against PostgreSQL 15.

**How it showed.** `setNull(4, Types.VARCHAR)` for a `bigint` column passed 8 of 8 trials. PostgreSQL refuses that row, so the real job crash-loops at its first null.

**Cause.** [The first fix](jdbc-parameters-untyped.md) took a parameter's type from its value. A null has none, and booleans were left out.

**Fix.** A null has the type of its setter, or the one that `setNull` or `setObject` names, but for times, which the driver leaves open. A boolean is a boolean.
Typing it would have refused `setObject(i, true, Types.INTEGER)`, which the driver converts, so those conversions between booleans, numbers and text are made too.
A boolean in a text column was `TRUE`, and is now `true`.

A review found two more: bytes fitted any column, and so did a null whose type is given by its name. Both are typed now, and bytes in a text column are spelled in hexadecimal, as PostgreSQL does.
The driver leaves a name such as `integer` open, since the catalog has only `int4`. A name that H2 does not know makes the trial inconclusive.

**Test.** `PostgresBindingFidelityTest.aNullOrABooleanHasTheTypeThatWasBound` binds some 80 ways to nine kinds of column, here and on PostgreSQL 15. Eight of the nine failed before the first fix, and all before the second.

**Cost.** None.

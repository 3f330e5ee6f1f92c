# `setObject` with a target type failed a right job and passed a wrong one

Status: fixed in 0.6.0.

**Found by** a model, testing this release's changes to the connectors.

**How it showed.** On PostgreSQL, a `java.util.Date` bound as `Types.TIMESTAMP` crash-looped, though 0.5.0 passed it. An `Instant` bound as `TIMESTAMP_WITH_TIMEZONE` passed, though the real driver refuses it.

**Cause.** The fix for untyped parameters sent the text of any such value, whatever its target. H2 cannot read a `Date`'s text, and can read an `Instant`'s.

**Fix.** `Parameter.asTarget` converts a `Date`, and refuses what the driver refuses. The real driver showed more of that than the report had: as `TIMESTAMP_WITH_TIMEZONE` it also refuses a `Timestamp`, a `String` and a `ZonedDateTime`.

**Test.** `PostgresDriverFidelityTest.aTimeIsConvertedToItsTargetOrRefused` compares 14 bindings with the real driver and server. Ten failed before the fix.

**Not covered.** Targets that are not times, a target given as a `JDBCType`, and MySQL.

**Cost.** None.

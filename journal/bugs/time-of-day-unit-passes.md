# A time of day in the wrong unit passed

Status: fixed in 0.6.0.

**Found by** a model, reading the check of a job's schema. A job that writes `time-millis` where the contract's schema has `time-micros`
was not `malformed-output`, though a consumer reads its times a thousand times too small.

**Cause.** Avro promotes the `int` to a `long`, and only the units of timestamps and the scales of decimals were compared.

**Fix.** These two units are told apart too.

**Test.** `SchemaRowsTest.aTimeOfDayInAnotherUnitIsMisread`, which failed before the fix. No job was run.

**Cost.** None. Inside a list, units are still not compared.

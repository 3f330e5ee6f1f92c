# The wire rounded a large integer in a `double`

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. With `long 0..4e18` in a `double` column, the job that copied the value failed.

**Cause.** The test for room was skipped for floating-point columns.

**Fix.** A `double` has room for integers up to 2^53. A version with one gets only those, and the spec is refused if no version holds
the rest. A `float` with a unit is now narrowed in the column's unit.

**Test.** `SchemaValuesTest.noIntegerIsRoundedToFitADouble`. The float with a unit has no test.

**Cost and limits.** A time in nanoseconds in a `double` is refused.

# Rows passed that the contract's schema could not read

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. A job registered a schema with a `float` for a `long`, or microseconds for milliseconds, and
passed.

**Cause.** A row was read with its writer's schema alone, and the truth was rounded to whatever float that had.

**Fix.** `ContractSchema` holds each writer's schema to the contract's: Avro's promotions, a default for what is missing, and equal
scales and units. Otherwise the row is `malformed-output`, under formulas and in whole rows. A float is not forgiven its rounding where
the contract has a double.

**Test.** `SchemaRowsTest.theContractsSchemaMustReadTheJobsOwn`.

**Cost and limits.** Avro's `SchemaCompatibility` is not used: it rejects a nullable field that is never null, and a record of another
name, which Flink SQL writes and Avro's reader takes. The items of arrays and maps are not compared. The registry still accepts any
schema.

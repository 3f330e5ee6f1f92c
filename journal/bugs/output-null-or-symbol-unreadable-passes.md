# Rows with a null or a symbol that the output's schema cannot read passed

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. A job registered a schema with a new enum symbol, or with a field made nullable, and wrote such
rows. Avro throws on each for a consumer with the contract's schema, and all 8 trials passed.

**Cause.** [The check of the job's schema](output-schema-not-enforced.md) let both through, since such rows would differ from the
expected ones. They need not: nothing held the expected rows to the schema.

**Fix.** Each row is `malformed-output` if it has a null that the contract's schema does not allow, or a symbol that its enum lacks and
has no default for. Whole rows are checked inside their lists too, and rows with formulas only outside them.

**Test.** `MissingValuesTest.aRowIsMalformedIfTheContractsSchemaCannotHoldItsNullOrSymbol`.
It failed before the fix, and the find's script now shows it mended.

**Cost.** One more walk over each whole Avro row, which was not timed. A field that the job writes under an alias is not checked so.

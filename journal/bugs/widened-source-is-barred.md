# A source could not widen FLOAT to DOUBLE

Status: fixed.

**Found by** a model, testing scripts and recordings.

**How it showed.** A JSON source went from `FLOAT` to `DOUBLE`, or from `INT` to `DECIMAL(20, 0)`. Every trial passed, and the run was inconclusive.

**Cause.** A type was wider only among the integers, or under its own name.

**Fix.** [The rule for each format](widened-avro-decimal-passes.md) also knows its promotions. `BIGINT` to `DOUBLE` loses digits, and stays a difference.

**Test.** `AgreedTablesTest.aWiderTypeAgreesInTheFormatsThatReadItRightly`.

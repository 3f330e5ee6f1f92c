# A renamed value of a Protobuf enum failed a right job

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. Value 1 was `RETURN` and then `REFUND`. The oracle counted the older version's refunds as
sales.

**Cause.** Symbols were united by name, which is Avro's rule.

**Fix.** Versions are read newest first, and each names a value as the newest one with that number does. If its name has gone to
another number, it gets its own number as a suffix.

**Test.** `SchemaPairsTest.protobufParsesEveryRecordToItsTrueValues`.

**Cost and limits.** Formulas and descriptions must use the newest name.

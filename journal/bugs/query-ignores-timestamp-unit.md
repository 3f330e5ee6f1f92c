# A query took microseconds for milliseconds

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. With a `timestamp-micros` column, the right job failed and the one that wrote milliseconds
passed.

**Cause.** The reader of whole rows ignored a long's logical type, though the one for formulas scaled it.

**Fix.** Both scale by the same function.

**Test.** `SchemaRowsTest.aWholeRowsTimestampIsInMilliseconds`.

**Cost and limits.** A model that emitted microseconds for such a column must emit milliseconds.

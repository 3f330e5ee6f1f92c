# A copied `float` failed against `SELECT *`

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. The query expected 691.3555297851562 and the row had 691.3555, which are the same 32 bits.

**Cause.** A row's float was widened by its digits, and the true value by its bits.

**Fix.** In Avro and Protobuf a float is widened by its bits. What a query or model expects in a `float` column is first rounded to a
float.

**Test.** `SchemaRowsTest.aFloatEqualsTheNumberThatItWasRoundedFrom`.

**Cost and limits.** If the contract gives no schema and the job's has a float, a model must emit a `Float`, or the output needs a
tolerance.

# A `float` that was copied into JSON failed

Status: fixed in 0.6.0.

**Found by** a model, testing the [fix for copied floats](copied-float-fails-query.md), which covered only Avro and Protobuf rows.

**Cause.** The true value is the float widened to a double, 691.3555297851562. A job that keeps it a float writes 691.3555.

**Fix.** In text, a value that is exactly a float agrees with its own shortest digits too. Typing the query's column as `FLOAT` was
the other way. It would have failed the jobs that widen the value, which are just as right, and passed until now.

**Test.** `FloatsInTextTest` for a query or a model, and `SchemaRowsTest.jsonMayHoldACopiedFloatByItsOwnDigits` for formulas. Both fail
with the rule taken out.

**Cost and limits.** Where an input has a float, any number in a row of text that happens to be exactly a float, such as 1234567.25,
also agrees with that float's digits. Whole numbers are left alone. Under a query with a `tolerance`, that alone decides, so it must be
at least 1e-7.

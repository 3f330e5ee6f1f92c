# A wider Avro decimal misread each amount, and agreed

Status: fixed.

**Found by** a model, testing scripts and recordings.

**How it showed.** Production had `DECIMAL(10, 2)` in `avro-confluent`, and a commit declared `DECIMAL(12, 4)`. Flink then reads 123.45 as 1.2345. Under `compare` the run passed.

**Cause.** One rule said which types are wider, whatever the format.

**Fix.** `Widening` has a rule for each way of storing a value, and a column of the record's key must meet that of the key's format too. In Avro a decimal keeps its scale and a time its unit. In plain Avro a column cannot become nullable either. A format that it does not know may only lengthen text or allow nulls.

**Cost.** A wider number in Parquet, or a wider integer over JDBC, is now a difference. Those two rules rest on how Flink's readers are known to work; no trial ran them.

**Test.** `AgreedTablesTest.aWiderTypeAgreesInTheFormatsThatReadItRightly`: 15 pairs of types in six formats, as value and as key.

# Two kinds of default were misread

Status: fixed in 0.6.0.

**Found by** a model, with the [wider pairs of schemas](added-field-in-null-record.md).

- A proto2 `uint32` with the default 4,000,000,000 was taken for -294,967,296, in records and in rows. Java's library holds it in a
  signed `int`.
- A `timestamp-micros` with the default 5000 was refused, since "'5.000' is not a whole number". It had been turned into milliseconds
  with three zeros after the point, which a check took for grouped digits.

**Fix.** An unsigned default is read by its bits, and a timestamp's loses its trailing zeros.

**Test.** `SchemaRowsTest.anUnsignedDefaultIsNotNegativeEither` and `SchemaPairsTest`, each seen to fail.

**Cost and limits.** None. A default that is no whole millisecond is still refused.

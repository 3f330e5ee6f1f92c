# Decimals in Base64 or with a comma were read as bytes

Status: fixed.

Found by a model, testing recorded inputs and chains. 10.00, recorded as `"A+g="`, was played as 10933635.17, and the right job failed.

**Cause.** Any text that is no plain number counted as proof of Avro's own JSON, and bytes were not held to the type's precision.

**Fix.** They are now. And a file is refused if half of its quoted decimals are printable text, as few random bytes are.

**Dropped.** Checking only the precision: four characters fit in a `DECIMAL(18, 2)`. Decoding Base64 would be one more guess.

**Cost.** A file of very few decimals may be refused though they are bytes.

**Test.** `RecordedFileTest.decimalsInAnotherSpellingAreNotTakenForBytes` and `aDecimalsBytesMustFitItsPrecision`.

# A recorded amount of 32230.93 was played as 1.50

Status: fixed.

Found by a model, testing recorded inputs and chains. And a quoted "100" was played as 32236.00.

**Cause.** Avro's JSON spells a decimal's bytes as a string. Each string was taken for digits if it had a point, and for bytes otherwise.

**Fix.** An Avro recording is surveyed before it is read. Its strings are digits if all are numbers and one has a point. They are bytes if most are no numbers, and none is an amount with just the type's scale. Any other file is refused.

**Dropped.** Taking a file for bytes at its first string that is no number. One "1,5" would then change every other amount.

**Cost.** An Avro recording is parsed twice. Whole amounts in quotes must lose their quotes.

**Test.** `RecordedFileTest.aFileOfDecimalsIsReadAsBytesOrAsDigitsThroughout` and `decimalsThatMayBeEitherAreRefused`.

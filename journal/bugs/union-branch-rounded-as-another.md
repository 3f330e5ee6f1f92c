# A job that copied a union of records byte for byte failed every trial

Status: fixed in 0.6.0.

**Found by** a model, testing [the new items of lists](list-items-are-16-fixed-samples.md). The union was `[Gauge{name, value: double}, Counter{name, value: long}]`.
No release had this bug.

**Cause.** An expected record takes the branch whose field names fit it best, and took the first on a tie. Once items were rounded to the output's types,
a counter's long was rounded as a gauge's double.

**Fix.** Of tied branches, one that keeps every digit is taken. This also holds where the output has a schema of its own.

**Test.** `ItemValuesTest.aBranchIsNotRoundedAsAnotherWithTheSameFields`.

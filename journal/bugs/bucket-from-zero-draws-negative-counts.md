# A bucket from 0 made counts negative, and a right script divided by zero

Status: fixed.

**Found by** a model, testing the fix of [a lost `ABS`](dropped-abs-passes.md), which caused it. A script that was word for word its query had `CASE WHEN retries BETWEEN 0 AND 3` and `cents / (retries + 1)`. It failed with a crash loop.

**Cause.** The lower end of the range counted as a test of the sign, so some events had -1.

**Fix.** `>= 0` tests no sign if it is joined by `AND` with an upper limit of the same value. For a script's `DECIMAL`, `SMALLINT` and `TINYINT`, which are read from the text, that limit must come next.

**Cost.** [A script that loses such a lower end passes again](some-dates-and-signs-are-not-drawn.md). A query that tests a sign outright still gets negative values, and must cope with them or describe the field.

**Test.** `ConditionsTest.aBucketFromZeroMakesNoCountNegative`, `ScriptTest.aDecimalIsNegativeOnlyIfItsSignIsTested`.

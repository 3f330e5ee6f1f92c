# Drawn dates overflowed a right sum of durations

Status: fixed.

**Found by** a model, testing the fix of [a date's limit](date-limit-never-met.md), which caused it. `SUM(TIMESTAMPDIFF(SECOND, started, ts))` behind `started > TIMESTAMP '2000-01-01 00:00:00'` made every trial inconclusive: "Value 4703135728 out of range".

**Cause.** A quarter of the column lay at the limit, decades before its event. One such difference fits an `INT`, but the sum of three does not.

**Fix.** If any query of the contract has `TIMESTAMPDIFF`, no field is moved to another day. Times of day are still drawn. Larger units only put the overflow off, so the unit is not looked at.

**Cost.** [A wrong date limit passes again in such a contract](some-dates-and-signs-are-not-drawn.md).

**Test.** `ConditionsTest.aDateLimitDoesNotOverflowASumOfDifferences`.

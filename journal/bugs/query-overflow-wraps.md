# A query wrapped around on overflow

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A job whose `long` overflowed passed, and an exact one failed.

**Cause.** Calcite computes in unchecked longs. And a JSON integer beyond 64 bits was read as a string.

**Fix.** `Arithmetic` rewrites the plan: integers are added and multiplied with checks, and summed as decimals that are cast back.
An overflow makes the trial inconclusive. A long JSON integer is a number.

**Test.** `ArithmeticTest.anOverflowNeverWraps`.

**What lost.** Giving `SUM` a decimal type: `SUM(x) / COUNT(*)` would no longer divide as integers. The new test also showed that
a scalar subquery failed on its table. Subqueries now become joins first.

**Cost.** Sums of integers go through decimals. I did not time it.

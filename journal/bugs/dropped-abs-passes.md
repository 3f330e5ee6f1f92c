# A script that forgot ABS, or a test for negative amounts, passed

Status: fixed.

**Found by** a model, testing SQL scripts. The query had `ABS(n)`, the script had `n`, and 8 trials passed with their values proved. A lost `n >= 0` changed no row either.

**Cause.** A number that nobody describes starts at 0. A range grew below that only for a threshold that it could not touch, and `ABS` has none.

**Fix.** A few values of such a field are negative if a query gives it to `ABS` or `SIGN`, or tests it with `< 0` or `>= 0` ([but for a range from 0](bucket-from-zero-draws-negative-counts.md)). `Signs` reads that from the plan.
A script's `DECIMAL`, `SMALLINT` and `TINYINT` have ranges that cannot grow, so `TestedValues` gives those both signs.

Writing `long -1000..1000` for the others was dropped: that counts as stated, and `ABS(n) > 50000` would be out of reach. So was making every number signed, since a right job may take a root.

**Cost.** Such specs draw other events than before. [A total's sign is left open](some-dates-and-signs-are-not-drawn.md).

**Test.** `ConditionsTest.aFieldGetsTheSignsAndTheTimesThatItIsTestedFor`, `ScriptTest.aDecimalIsNegativeOnlyIfItsSignIsTested`, `SqlInputsIT.aScriptThatLosesASignOrADayFails`.

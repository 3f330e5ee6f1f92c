# `>` passed for `>=` against a date

Status: fixed.

**Found by** a model, testing SQL scripts. With `d > DATE '2024-03-01'` for the query's `>=`, 8 of 8 trials passed with their values proved, and nothing was listed.

**Cause.** A date or time beside the event's own is drawn near that. No formula can spell a date, so no event was aimed at one.

**Fix.** A quarter of such a field's values lie on or beside the dates, timestamps and times of day that a query tests it for. Constants outside 1980 to 2049 are left out: they mostly stand for "never", and a right `TIMESTAMPDIFF` in seconds would overflow. [Its sum did anyway](drawn-dates-overflow-a-sum.md), so a contract with that function gets no such dates.

**Cost.** Such specs draw other events than before. [The event time is left open](some-dates-and-signs-are-not-drawn.md).

**Test.** `ConditionsTest.aFieldGetsTheSignsAndTheTimesThatItIsTestedFor`, `SqlInputsIT.aScriptThatLosesASignOrADayFails`.

# A copied time that its microseconds had moved by 321 ms passed

Status: fixed in 0.6.0.

Found by a model, testing [the check of copied times](dropped-microseconds-pass.md).

**How it showed.** A job wrote `millis * 1000 + nanos`, without the `/ 1000`, and passed. The milder mistake of cutting the digits failed.

**Cause.** A value that was no event's time was taken for a constant, or under a model for a time that the model computes.

**Fix.** If a copy has such values, the seed is executed once more without the digits. Constants show there too. Two or more values that do not are `wrong-total`.
One alone is let pass, since the digits may break a tie and so bring out a constant.

**Test.** `FineTimesIT.aCopyThatItsDigitsMoveFails` and `soItDoesUnderAModel`.

**Cost.** A trial whose copy holds a constant takes three executions.

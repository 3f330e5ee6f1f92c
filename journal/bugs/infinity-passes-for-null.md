# Infinity passed for any null

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A minimum that began at `POSITIVE_INFINITY` was written as that for a window of nulls,
and passed.

**Cause.** The allowance for a division by zero was made for every cell.

**Fix.** Each value knows whether it stems from a division by something other than a constant, through totals and from stage to
stage. Only such a cell may be NaN or infinite for null.

**Test.** `RowValuesTest.aWindowOfOneNullPrice`.

**Cost.** None. A field that divides may still be infinite where it is null for another reason.

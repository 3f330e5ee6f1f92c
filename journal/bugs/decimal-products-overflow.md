# The sum of a price times a quantity overflowed

Status: fixed in 0.6.0.

**Found by** a model, testing the [fix for wide decimals](wide-decimal-is-always-zero.md). With two undescribed `decimal(18, 8)`
fields, `sum(p * q)` made 3 of 4 trials inconclusive.

**Cause.** Each value had nine digits. One product fits in 64 bits, and some forty of them do not.

**Fix.** Most values have seven digits, and one in 16 still has nine. Fewer digits after the point would have let a job pass that cuts
them off.

**Test.** `SchemaValuesTest.theProductsOfTwoFineDecimalsAddUp`, which failed before the fix.

**Cost and limits.** With six digits after the point, only 6% of the values are above 10. By reckoning, a window of about 7,000 events
of one key still overflows. The trial is then inconclusive, and says to narrow the range.

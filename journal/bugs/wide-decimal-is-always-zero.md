# Every `decimal(38, 18)` was nearly zero

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. Totals that were 100 times too small passed, since all rounded to 0. A range such as
0.01..99.99 was refused.

**Cause.** The unscaled value was capped at nine digits whatever the scale, and had to fit a `long` at the column's scale.

**Fix.** An inferred decimal is below 1,000, with at most six digits after the point. The writer scales it to the column in a
`BigInteger`, and only the precision limits a range.

**Test.** `SchemaValuesTest.aWideDecimalHoldsUsualAmounts`.

**Cost and limits.** Six digits keep the product of two values within 64 bits, so a job that cuts off the seventh needs a described
field to be caught. Writing a decimal now allocates; that was not measured.

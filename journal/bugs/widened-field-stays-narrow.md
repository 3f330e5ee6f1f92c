# A promoted field never needed its new type

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. After `int` became `double`, a job that took `intValue()` passed. A range beyond an `int`
was refused if any version had one.

**Cause.** An undescribed field took the oldest version's type, and a range had to fit every version.

**Fix.** `InferredField` takes the widest type, and `Room` says which part of the range each column holds. A version draws only from
that part. One value in 16 is wide: up to 3,000,000,000 for a `long` that was an `int`, or one digit past an older decimal. An enum
that became a string gets a new text.

**Test.** `SchemaValuesTest.aWidenedFieldGetsValuesThatNeedIt`, and `SchemaPairsTest`.

**Cost and limits.** An even spread over 64 bits was rejected: sums would overflow, and no small threshold would ever be crossed. So a
`long` that was never an `int` still has 0 to 1,000, a key is not widened, and nor is a decimal past 13 digits. The stored spec has a
new optional key, `usualMax`.

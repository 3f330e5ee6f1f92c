# A script's needless guard against negative decimals failed it

Status: fixed.

**Found by** a model, testing the fix of [a lost `ABS`](dropped-abs-passes.md), which caused it. The script had `WHERE amount >= 0` on an undescribed `DECIMAL`, and the query had not. Rows were called lost. With a `BIGINT` it passed.

**Cause.** `TestedValues` looked for tests of a sign in the script too, and in statements about any table.

**Fix.** It looks only in the contract's queries that name the input. Within one query it still goes by the column's bare name.

**Cost.** Without a query of the spec's own, such a column is never negative.

**Test.** `ScriptTest.aDecimalIsNegativeOnlyIfItsSignIsTested`.

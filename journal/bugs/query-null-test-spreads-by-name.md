# A test for null made another table's column null

Status: fixed.

Found by a model, testing SQL scripts. A query's `r.id IS NULL` gave `orders.id` nulls too, and the right script crashed on its sink's key.

**Cause.** `TestedValues` matched a column's bare name.

**Fix.** It skips a name that is qualified by another source, or by its alias.

**Test.** `ScriptTest`.

# A join that never matched counted as proved

Status: fixed.

Found by a model, testing SQL scripts. A script took `MAX` of an order's fees for `SUM`, behind a `LEFT JOIN` on `ccy = currency`, and passed.

**Cause.** A string's values are named after its column, so `ccy-1` never met `currency-1`. No check owed a partner.

**Fix.** One field [borrows the other's values, and a run owes a partner](../met-conditions.md).

**Cost.** A run is inconclusive if the spec describes both fields so that they cannot be equal.

**Test.** `ConditionsTest`.

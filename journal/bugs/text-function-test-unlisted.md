# A test of a text that never held was not even listed

Status: fixed.

Found by a model, testing SQL scripts. A rate of 3% passed for 30% where `SUBSTRING(isin, 1, 2) = 'US'`, since every text was `isin-N`.

**Cause.** The sketch dropped a test that no formula can spell, and only numbers and patterns were listed.

**Fix.** [Texts are found that pass and fail the test, and a run owes both](../met-conditions.md).

**Cost.** Where no guess passes, the spec must list some texts.

**Test.** `ConditionsTest`.

# A cause claimed that a row had the right events

Status: fixed in 0.6.0.

**Found by** a model, reading the code. Under `values-only` nothing shows that.

**Cause.** The words of `fields-misread` assumed lineage.

**Fix.** They speak only of the values.

**Test.** `UnshownCausesTest.aCauseThatNeedsNoLineageClaimsNoEvents`.

**Cost.** None.

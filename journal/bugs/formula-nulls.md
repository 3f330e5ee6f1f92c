# Formulas did not treat null as the manual says

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. Swapping the arguments of `least` turned a verdict round. `last` took a null, and a sum
of nulls was 0.

**Cause.** `least` and `greatest` were an `if`, whose null test takes the second branch. The folds had each their own idea of
null.

**Fix.** `least` and `greatest` are null if either side is. Every total passes over nulls, and is null with no value. A result of
exactly -2^63, which is how null is held, is now an overflow and no longer a silent null.

**Test.** `RowValuesTest.aWindowOfOneNullPrice`, `FirstAndLastTest`, and `GeneratedFormulasTest`, which holds 5,000 formulas to
big decimals.

**Cost.** A job that writes 0 for a sum of nulls needs `coalesce(sum(x), 0)`. If its schema allows no null there, the spec is
refused with that advice.

# A join's bound under a minute was never owed

Status: fixed.

Found by a model, testing as a newcomer would. On a sparse input, a join of 30 s passed for one of 50 s.

**Cause.** `Durations` took any trial to outlast a short length. But a bound needs a pair, and not a span.

**Fix.** Since [its pairs are now drawn](bound-counted-by-input-key.md), a join's bound is owed from a second on. Owing it without drawing would only have made right jobs inconclusive.

**Cost.** A trial with a handful of partners may have no pair near a bound of a few seconds.

**Test.** `ConditionsTest`.

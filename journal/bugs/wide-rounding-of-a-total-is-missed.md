# The query of `flink-sql` often missed its own rounding

Status: fixed.

Found by a model, running the examples. Seeds 0 to 7 of `query.yaml` were inconclusive, since no card's `SUM(cents) / 100000` was whole.

**Cause.** The search for a rounding tried the records with the fewest events. Their totals lie further from a step than a field's range reaches.

**Fix.** After one failure it also tries the records that are nearest to a step, as it does for a comparison. That was not enough with 20 events a key, so several terms now move towards the step together.

**Cost.** Such specs get other events.

**Test.** `ConditionsTest.aTotalMeetsARoundingWhoseStepsAreWiderThanItsTerms`.

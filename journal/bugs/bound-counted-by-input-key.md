# Pairs of another key counted for a join's bound

Status: fixed.

Found by a model, testing as a newcomer would. An interval join of 7 minutes passed for one of 10. The topics were keyed by desk and the join by symbol, and no symbol had a pair that far apart.

**Cause.** A query's lengths were read from its text, and counted between any two events of one input key.

**Fix.** `JoinBounds` reads each bound, with its sign and the join's own fields, from the plan. `BoundPairs` makes partners of the events nearest to each side of it, and `Durations` counts by those fields.
It changes values and never times, so no event becomes late.

**Cost.** Each bound looks at up to 2,048 events, and changes up to 18. A length in any other form is still counted by the inputs' keys, and filters before the join are not heeded.

**Test.** `ConditionsTest`.

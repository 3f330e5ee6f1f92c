# A top-N whose limit cut no row counted as proved

Status: fixed.

Found by a model, testing SQL scripts. A top 1,000 passed for a top 100, since the draft had 100 keys.

**Cause.** The sketch marked every condition on a rank as drawn.

**Fix.** [A run owes a row beyond each limit](../met-conditions.md), and `init` drafts twice as many keys as the script keeps. A stated number of keys is never raised, since it says what production has.

**Cost.** A spec with too few keys, or a deduplication with no repeats, is now inconclusive.

**Test.** `ConditionsTest` and `DraftedLinesTest`.

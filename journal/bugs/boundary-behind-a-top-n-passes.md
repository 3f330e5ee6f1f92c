# A wrong threshold passed behind a top-N

Status: fixed.

Found by a model, reading the code. With `n <= 2 AND qty > 77777` after a rank by score, `>=` gave the same rows, and the boundary counted as met.

**Cause.** The query's sketch followed only a rank by time. Any other was taken to keep every row, so the aimed events were ones that it drops.

**Fix.** The sketch of a `ROW_NUMBER` by a number keeps each key's foremost row, and that is aimed. If the boundary is on the ranked number itself, the key's other events move to another key.
Without that last step the limit was never met among 400 events a key, and a right job would have been inconclusive.

**Left.** [Other ranks](some-limits-are-not-aimed-at.md).

**Test.** `ConditionsTest.aRowThatATopNKeepsIsOnALaterBoundary`.

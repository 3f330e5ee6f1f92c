# A topic that was keyed by another field spread the reader's keys unseen

Status: fixed.

Found by a model, testing recorded inputs and chains. A relay wrote payments under their `id`. The next job needs each card's order, raised other alerts than it should, and passed.

**Cause.** Disorder was looked for only within the writer's record keys. Each `id` was in order, so no control was run.

**Fix.** Where one key of the reader lies under several record keys, the topic without the flaw gives that key one partition. The controls then decide as before whether that matters.

**Dropped.** Always going by the reader's key. If totals by account are read by desk, a desk's rows never had an order, and a right job with a running total would be blamed.
So rows count as one key's only if the writer made them in one lane, or read them under a key of the same name, or the reader deduplicates or takes them as a changelog.

**Cost.** Such a chain runs its later jobs at least twice more in each trial.

**Test.** `LinkTest.aKeyOfTheReaderIsOutOfOrderIfItHadAnOrderAndIsSpread`.

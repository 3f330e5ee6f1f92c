# `first(x)` of merged sessions was not the first to arrive

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A right job failed when a trade bridged two sessions.

**Cause.** Sessions were folded in order of time, as if that were the order of arrival.

**Fix.** The same as for [a roll-up](stages-first-after-update.md): totals are merged by their places of arrival.

**Test.** `FirstAndLastTest.sessionsThatMergeKeepTheOrderOfArrival`.

**Cost.** As there.

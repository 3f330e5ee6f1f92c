# A few seeds are executed over three longer spans that gain nothing

Status: fixed in 0.10.0.

**Found by** a model, testing at full size.

**How it shows.** In about one seed of 200, a partition is added only after another has ended, so no timer fires in time. That seed runs again at full size over 8, 64 and 512 times the span, and is then a gate's tail. The verdict is right.

**Cause.** `LongerSpans` goes on while a timer is untested, though both moments are shares of the span, and so each execution ends as the first did.

**Fix.** An execution now says whether a watermark stood still with timers waiting. If it did, and the span already holds the timer, the seed is stretched no further. Its timer stays owed, so another seed must test it.
"The last stretch met no new target" would not do as a rule: a timer that waits for a quiet key often gains nothing at 8 times the span, and fires at 64. Those stretches go on, but [with fewer events](../sizes-of-added-executions.md).

**Test.** `SizesTest.aSeedWhoseWatermarkStoodStillIsStretchedOnlyUntilItsSpanHoldsTheTimer`. The script that showed the bug exits with 0.

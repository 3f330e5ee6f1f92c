# A right deduplication of 30 days failed, as the longer span left its input idle between events

Status: fixed in 0.6.0.

**Found.** By a model, testing [longer spans](../longer-spans.md).

**How it showed.** A job forgets each id after 30 days, by a timer, and then sums by the minute. Its idleness timeout is a minute. Under a query it failed 4 of 4 trials, over 4,096 hours with one event in 74 seconds.

**Cause.** `Stretching` adds events up to 200,000, and went on though they were too few. The input went idle between any two, so one task's watermark could overtake another's record. A comparison takes nothing to be late.

**Fix.** Under `compare` or a query, the span is the longest that keeps the inputs awake, if that is still a quarter longer than the timer. Here it is 1,024 hours. If there is none, the execution may still pass.
Rows that differ there make it inconclusive, and the reason gives the cures.

**Test.** `LongerSpansTest`. A whole job needs 200,000 events to show it, which is too slow for a test.

**Cost.** A wrong job whose timer is over some 50,000 times its idleness timeout is inconclusive under a comparison, where it could fail.

# A right job that drops stale events failed over the longer span

Status: fixed in 0.6.0.

**Found.** By a model, testing [longer spans](../longer-spans.md).

**How it showed.** A job drops payments that are over three hours old by the clock, and sums the rest by the day with a timer. It failed 10 of 12 trials, and none without faults.

**Cause.** The longer span kept the number of checkpoints, so they lay three to six hours apart. Each restore replayed events of that age.

**Fix.** If a longer execution does not pass, and one without faults does, it is repeated with checkpoints as close as the spec's, up to 10,000 of them. Unless that fails too, its verdict stands. The job now passes 8 of 8.

**Weighed on paper.** So many checkpoints in every longer execution would slow all such jobs. A clock that is set back would excuse a job that wrongly compares it with an event's time.

**Test.** `LongerSpansIT.aJobThatDropsStaleEventsIsNotBlamedForTheAgeOfReplayedOnes`.

**What else.** Events can also be [old when they are sent](longer-span-sends-old-events.md).

**Cost.** A failure there takes one or two more executions. One that needs both a long timer and a fault must show under two sets of faults, so fewer trials find it.

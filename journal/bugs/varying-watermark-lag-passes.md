# A watermark that waits under a minute too long passes, if its lag varies

Status: fixed in 0.7.0, as [the page on deadlines](../one-deadline.md) tells.

**Found by** a model, trying what [the fix for a steady lag](watermark-seconds-behind-passes.md) had left. The spec says `disorder: 5s`. The job waits 30 seconds, and its generator heeds
only events with large amounts. It passes under a query. Its rows are right, and 25 seconds late.

**Cause.** A comparison does not know which events a job's own generator heeds, so it goes by the least lag of any watermark. If that varies, it is allowed a minute and one step.

**What was tried.** We measured that least lag, to find a lower limit that parts right jobs from wrong ones:

| The job waits | It heeds | Least lag in seeds 0, 1 and 2 | Mean step |
|---|---|---|---|
| 30 s, which is wrong | One event in 10 | 25 s, 25 s, 25 s | 168 to 233 s |
| 5 s, which is right | One event in 10 | 0, 0, 0 | The same |
| 5 s, which is right | One event in 25 | 37 s, 0, 0 | 408 to 642 s |

A right job's trial can lag more than a wrong one's, so any limit that fails the first row fails the last too. The trials of a run would differ, but each has a verdict of its own.

**Test.** `WatermarkLagIT.aShortWaitFailsThoughTheLagVaries`, with the right job of the last row.

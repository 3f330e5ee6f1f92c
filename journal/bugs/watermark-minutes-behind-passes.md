# A watermark that waited five minutes for five seconds passed under a query and `compare`

Status: fixed in 0.6.0.

**Found.** By a model, trying what [the fix for a lag of days](lagging-watermark-passes-query.md) had left. The spec says `disorder: 5s`, and the job waits five minutes. Its rows are right, and each is five minutes late.

**Cause.** A comparison looked at watermarks only if no timer fired in the whole trial.

**Fix.** `WatermarkLag` measures each watermark that a task makes against the events that it has taken. An input is `bad-watermark` if even its best one, of twenty or more, trails
the contract's by over a minute and their mean step. The stricter rule of the other contracts would not do, since a comparison does not know what a job drops before its assigner.

A first design would have failed a right job that keeps event time in a zone west of UTC. So a lag of whole half hours is let through. An hour for five seconds is 59:55, and fails.

**Fixed later.** [A true wait of whole half hours passed](half-hour-lag-passes.md), as did [one of seconds](watermark-seconds-behind-passes.md), and [a right shift of some minutes failed](shifted-time-fails-as-lag.md).

**Test.** `LateRowsIT.aWatermarkThatWaitsFiveMinutesForFiveSecondsFails`, and the one after it for right jobs.

**Where the spec asks for less.** A timer that holds right rows for half an hour still passes. Neither a query nor `compare` says how soon a row comes, so the same jar and spec are right
if that wait is meant. The manual now says so. A `window` contract holds rows to their time.

**Cost.** A spec whose `disorder` is more than a minute below its job's must now give the job's.

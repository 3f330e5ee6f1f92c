# A job that started from a recent date could not be run

Status: fixed in 0.6.0.

**Found.** By a model, trying suspected bugs. `setStartFromTimestamp` threw for 2024, and the options were blamed.

**Cause.** `main` ran with the clock in 2019.

**Fix.** If `main` throws before it has built a job, it runs once more with the clock in 2046. If that fails too, the first error is reported.

**Test.** `JobClocksIT.mainMayNeedARecentDateToBePast`.

**What else.** Running it late always would put its clock after every event, and break a job that drops what is older than its start. A `main` that
cannot run twice in one process, and throws for its date, is still refused.

**Cost.** A `main` that throws runs twice.

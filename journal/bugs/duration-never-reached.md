# A job passed with another duration than its contract's

Status: fixed in 0.7.0.

**Found.** By a model, trying public bug reports and a team's jobs.

**How it showed.** Each of these passed, over a span of two hours.

- A model resets a total after a day, and the job never sets that timer.
- A contract joins 24 hours ahead, and the job 4.
- `harmless-expiry: [seen]` was written for a time to live of 24 hours, and a commit made that 24 minutes.

**Cause.** Only the job's own timers asked for a longer span, and the assumption named no length.

**Fix.** [Each duration must be reached](../outlasting-durations.md), and the assumption names the length that it trusts.

**Test.** `DurationsIT` has a wrong job and its twin for each kind of duration. All fail with the fix taken out, but for the session under `stages`, whose rule already sees a window's end. `ModelTimersTest`, `IntervalsTest`.

**Cost.** A right job with such a duration takes a second execution for each seed. A join of a day between four busy keys takes about 10 s a trial under a query, where it took 0.2.

# State that an event-time timer clears after a day passed untested

Status: fixed in 0.6.0.

**Found.** By a model, trying a suspected bug. A time to live of a day keeps a run of two hours from passing. The same expiry, written as an event-time timer, barred nothing.
It fires under the final watermark, when no record is left to miss the state.

**Cause.** Only times to live and processing-time timers were watched.

**Fix.** `LongTimers` notes the timers that one of the job's own operators sets further ahead of the record in hand than the span. If none of them emits a row, or fires
with records still to come, the run is inconclusive. No trial of that length can decide it, since no key comes back after one. The cures are those of a time to live:
a longer span, or `assume.harmless-expiry`.

That class has since given way to [a wider rule](short-cleanup-timer-passes.md).

**Test.** `JobClocksIT.aTimerThatOnlyClearsStateMustBeSeenToFire`.

**What else.** A long timer that emits is checked by its rows, as that of a daily total is. What it clears was [put to the test later](long-timer-that-emits-passes.md).

**Cost.** A right job with such a timer needs one of the cures. No example has one.

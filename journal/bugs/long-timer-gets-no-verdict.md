# A job with a timer longer than the span got no verdict, right or wrong

Status: fixed in 0.6.0.

**Found.** By a model, reviewing the fixes for [long timers](long-timer-that-emits-passes.md) and for [those that wait for a quiet key](short-cleanup-timer-passes.md).

**How it showed.** A job writes a key's sum a day after its first event. With default settings the run was inconclusive, and so was that of its twin, which forgets to clear the sum.

**Cause.** Those fixes saw that the timer was untested, and left it to the user to raise the span.

**Fix.** The trial [raises it by itself](../longer-spans.md).

**Test.** `LongTimersIT`, and in `LateRowsIT` the jobs that were inconclusive and now pass or fail. Those include a timer that waits an hour for one of five keys to fall quiet.

**Cost.** See there.

# A right job whose day ends at a local midnight passed only by luck

Status: fixed in 0.6.0.

**Found.** By a model, testing [the fix for long timers](long-timer-that-emits-passes.md), which brought it in.

**How it showed.** A job emits each day's total at midnight in Tokyo. With `span: 20m` it passed before that fix, and was then inconclusive after 50 trials. Its twin for UTC passed.

**Cause.** Some trial had to cross the timer's time. `CalendarTurns` aims only at 00:00, 01:00, 06:00 and 07:00 UTC, so other hours were crossed by chance.

**Fix.** A trial that leaves such a timer is [executed again over a longer span](../longer-spans.md), which crosses midnight in every zone. Aiming seeds at every quarter of an hour
would have changed the input of all jobs, and still have taken hundreds of trials.

**Test.** `LongTimersIT.whatALongTimerLeavesBehindIsJudged` for Tokyo and Kolkata, and `aJobThatWritesOnlyAtALocalMidnightPasses` for Tokyo, Kathmandu and St. John's. One seed is enough.

**Cost.** Such a trial takes two or three executions.

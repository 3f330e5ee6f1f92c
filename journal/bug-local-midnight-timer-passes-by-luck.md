# A right job whose day ends at a local midnight passes only by luck

Status: open.

**Found.** By a model, testing [the fix for long timers](bug-long-timer-that-emits-passes.md), which brought it in.

**How it shows.** A job emits each day's total at midnight in Tokyo. With `span: 20m` it passed before that fix, and was then inconclusive after 50 trials. Its twin for UTC passes.

**Cause.** Some trial must now cross the timer's time. `CalendarTurns` aims only at 00:00, 01:00, 06:00 and 07:00 UTC, so other hours are crossed by chance.

**What was done.** The reason names a longer span and more trials, which `OwnTimersTest` checks. That is no fix. Aiming at every hour was not tried: it changes the input of existing seeds, and the planted bugs' rates would have to be measured again.

**Test.** `LocalMidnightTest.noTrialAimsAtMidnightInTokyo`, expected to fail.

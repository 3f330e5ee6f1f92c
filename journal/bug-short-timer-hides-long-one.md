# A long timer passes untested if the same line also sets short ones

Status: open.

**Found.** By a model, reviewing [the fix for long timers](bug-long-timer-that-emits-passes.md).

**How it shows.** One line sets a timer of a minute for some records, and of a day for others. What the long one leaves behind is never met by a record, yet the run passes, even if that is wrong. This is shown on `OwnTimers` alone, and not with a whole job.

**Cause.** `OwnTimers` tells timers apart only by the code that sets them, and one that fires in time clears its line.

**What was tried.** No fix was built. Every line leaves some timers for the end of the input, so those alone prove nothing. Timers would have to be grouped by how far ahead they are set, without making inconclusive a right timer for the end of the day, which is set at every distance.

**Until then.** Set `workload.span` well above the longest timer.

**Test.** `OwnTimersTest.aShortTimerVouchesForALongOneOfTheSameLine`, expected to fail.

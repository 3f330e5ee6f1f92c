# What a timer of a day leaves behind passed untested, if it emitted a row

Status: fixed in 0.6.0.

**Found.** By a model, trying what [the fix for timers that only clear state](long-cleanup-timer-passes.md) had left.

**How it showed.** A job writes a key's sum a day after its first event, and forgets to clear it. So it never writes a second one. It passed under a model that clears the sum.

**Cause.** A long timer counted as tested once it emitted a row. But it fires under the final watermark, when no record is left to meet its state.

**Fix.** A row is no longer enough. The same code must also have set a timer that fired with records still to come, which `OwnTimers` tells by the stack. A timer for
midnight gets that from the seeds that cross one. The operator alone would not do, since its timers of a minute say nothing of its timer of a day.

**Why it is inconclusive, and does not fail.** Within two hours, the wrong job and its mended twin do the same, and the test shows their equal outputs. With `span: 3d` the one fails
and the other passes. The run names that cure, or `assume.harmless-expiry`, as it does for a time to live.

**Test.** `LateRowsIT.whatATimerOfADayLeavesBehindIsJudgedThoughItEmitsARow` and `aTimerForTheEndOfTheDayIsTestedWhetherOrNotATrialCrossesMidnight`.

**What was left, and fixed later.** One line that set both short and long timers [counted as tested by its short ones](short-timer-hides-long-one.md). A right timer for a local midnight was [tested only by luck](local-midnight-timer-passes-by-luck.md).
A trial now [raises the span by itself](../longer-spans.md), so the wrong job fails and its twin passes.

**Cost.** A right job with such a timer needed one of the cures. The stack walks' cost is [noted with the wider rule](short-cleanup-timer-passes.md).

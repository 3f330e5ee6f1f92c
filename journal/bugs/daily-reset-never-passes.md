# A right job that clears its state at midnight could never pass

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. The run said that the timer never fired with records to come, though a twin with a wrong timer failed in the trials that cross midnight.

**Cause.** [An earlier fix](long-cleanup-timer-passes.md) counted only timers that were set more than a span ahead. The one that fires at midnight is nearer than that.

**Fix.** Timers now count [by the line that sets them](short-cleanup-timer-passes.md). One that sets itself again has a second line, whose timers are always a day ahead.
That counts as tested if it was reached from a timer that fired in time.

**Test.** `LateRowsIT.aTrialThatCrossesMidnightTestsATimerForTheEndOfTheDay`, whose `heartbeat` emits nothing and sets itself again.

**Cost.** None of its own.

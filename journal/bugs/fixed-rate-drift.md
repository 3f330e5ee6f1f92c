# A fixed-rate timer was told when it fired, not when it was due

Status: fixed in 0.6.0.

**Found.** By a model, trying suspected bugs. An operator that named its slots by the due time failed after a pause.

**Cause.** The simulated timer passed the present time, and began the next period from it.

**Fix.** It passes the due time, adds the period to that, and catches up. A fixed delay still waits from the firing. The times that are passed were
checked against the bytecode of Flink 1.20's `ScheduledTask`.

**Test.** `GentleEndIT.aFixedRateTimerIsToldWhenItWasDue`.

**What else.** The run on real Flink was the finder's, and was not repeated.

**Cost.** None.

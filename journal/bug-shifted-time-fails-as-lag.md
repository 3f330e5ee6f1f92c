# An assigner that rightly shifts time back by some minutes is taken for a lagging watermark

Status: open.

**Found.** By a model, reading [the fix for a lag of minutes](bug-watermark-minutes-behind-passes.md), which brought it in.

**How it shows.** Watermarks five minutes behind the contract's times are `bad-watermark` under a query and `compare`, even if the job's timestamps are shifted as far. This is shown on `WatermarkLag` alone, and not with a whole job.

**Cause, and the fix to make.** Those of [the lag of half hours](bug-half-hour-lag-passes.md): the check never sees the job's timestamps. No fix was built.

**Until then.** Add the shift to the input's `disorder`.

**Test.** `WatermarkLagTest.aShiftOfSomeMinutesIsTakenForAWait`, expected to fail. A fix must also hand that test's shifted timestamps to the check.

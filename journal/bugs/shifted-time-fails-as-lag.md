# An assigner that rightly shifts time back by some minutes was taken for a lagging watermark

Status: fixed.

**Found.** By a model, reading [the fix for a lag of minutes](watermark-minutes-behind-passes.md), which brought it in. No release had it.

**How it showed.** A job that takes five minutes off each timestamp was `bad-watermark` under a query and `compare`.

**Cause and fix.** Those of [the lag of half hours](half-hour-lag-passes.md): the check never saw the job's timestamps, and now it does.

**Test.** The right twins in `WatermarkLagIT`, and `WatermarkLagTest.aWaitFailsAndAShiftDoesNot`.

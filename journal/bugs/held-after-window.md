# A right job that held a window's rows for seconds failed as `lost`

Status: fixed in 0.6.0.

**Found.** By a model, trying suspected bugs. A function after the window emitted each total from a processing-time timer. The last windows were
always lost.

**Cause.** Sources waited for timers before they ended. Their final watermark then fired the last windows, whose rows set new timers, and Flink drops
those at the end.

**Fix.** In an endless job each task is told of the end only once its own timers have fired, in up to three rounds within two hours. The deadline of
`stalled-result` also moves by the timers that have emitted rows.

**Test.** `GentleEndIT.rowsThatWaitForATimerAfterTheWindowComeOut`, under all five contracts, and `aLongHoldIsNoStall`.

**What else.** Never telling tasks of the end would be truer, but a job that buffers by count would then lose its last rows, which more input would
have flushed. The deadline does not move for an unkeyed operator's timers. The run on real Flink was the finder's, and was not repeated.

**Cost.** Every Flink trace changes.

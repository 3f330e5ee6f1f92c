# A watermark that waits whole half hours too long passes under a query and `compare`

Status: open.

**Found.** By a model, reviewing [the fix for a lag of minutes](bug-watermark-minutes-behind-passes.md).

**How it shows.** Against `disorder: 0`, a wait of 29 minutes is `bad-watermark`, and one of 30 or 60 is not. This is shown on `WatermarkLag` alone, and not with a whole job.

**Cause.** `WatermarkLag` takes the lag modulo 30 minutes, to let through a job that keeps event time in a local zone. It knows the contract's time of each event, and not the timestamp that the job gave it.

**What was tried.** No fix was built. Without the modulo, the right job of `LateRowsIT.oneInALocalZoneOrBehindAFilterDoesNot` would fail. A zone shifts the records' timestamps too and a wait does not, so the host should report those to the oracle, which no tap does yet. That would also mend [the opposite mistake](bug-shifted-time-fails-as-lag.md).

**Test.** `WatermarkLagTest.aWaitOfWholeHalfHoursIsTakenForAZone`, expected to fail.

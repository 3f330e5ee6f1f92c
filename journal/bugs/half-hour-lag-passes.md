# A watermark that waited whole half hours too long passed under a query and `compare`

Status: fixed.

**Found.** By a model, reviewing [the fix for a lag of minutes](watermark-minutes-behind-passes.md).

**How it showed.** The spec says `disorder: 5s`, and the job waits 30 minutes and 5 seconds. Each row is half an hour late, and the trial passed.

**Cause.** `WatermarkLag` took the lag modulo 30 minutes, to let through a job that keeps event time in a local zone. It knew the contract's time of each event, and not the timestamp that the job gave it.

**Fix.** In a comparison, the host reports each record's timestamp where the watermarks are made (`Timestamps`, `TimestampProbe`). The lag is measured in the job's own time, and the modulo is gone.

| Case | Treatment |
|---|---|
| SQL | The time is a column, which an operator after the source may compute, perhaps with a filter or in another task. So the check learns a shift from the rows that it sees, and applies it to all that were read |
| A shift that varies, as when the clocks go back | The lowest so far counts, so that no right job fails by it |
| A timestamp that is over a year from its event | It is missing or in another unit, and counts as no shift |
| A source whose watermarks a later assigner discards | They no longer count, for or against |
| No timestamp of the input has been seen yet | That watermark is not measured |

**Test.** `WatermarkLagIT`, with whole jobs: in the source, behind a filter, after a shuffle, and in SQL on both hosts. `WatermarkLagTest` has the rule alone.

**Cost.** A comparison looks up each event once more. No trace changes.

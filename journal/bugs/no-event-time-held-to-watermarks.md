# A job with no event time was judged by watermarks

Status: fixed in 0.7.0.

**Found.** By a model, writing a team's jobs and trying public bug reports.

**How it showed.** A right running total with `noWatermarks()` failed under `stages` as `bad-watermark`. A wrong `GROUP BY` with mini-batches was only inconclusive, since its events were "late". So was a wrong deduplication whose input had repeats.
And every input had to state `watermarks`.

**Cause.** Whether a job has event time was guessed from its shape: any stage with a model, and under a comparison any keyed operator. Mini-batches also send the clock as a watermark.

**Fix.** It is now observed, on each side.

| Question | Yes if | Otherwise |
|---|---|---|
| Does the contract go by event time? | It has a window or a join by time, or a model has set a timer or asked for a watermark | No watermark is a finding |
| May the job? | A keyed operator has done either, or an operator could read one out of our sight (`WatermarkReaders`) | No late event is an excuse |

The first asks the contract and not the job, so a job that lacks the watermarks which its model needs still fails. A spec may leave `watermarks` out. If the job or the model then has timers, the trial is inconclusive and asks for them.

**Weighed on paper.** Reading `noWatermarks()` from the graph would miss a job that makes watermarks and never uses them, and would excuse one that forgot them.

**Test.** `NoEventTimeIT`.

**Left.** A `ProcessFunction` without a key, or an operator of the job's own, counts as a reader whether or not it is one. Late events then still make its differing rows inconclusive.

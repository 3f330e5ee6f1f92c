# A run passed though rows were missing in its longer executions

Status: fixed in 0.6.0.

**Found.** By a model, testing [longer spans](../longer-spans.md).

**How it showed.** A daily report's timer sets the next day's. A card that is quiet for a day never reports again. The run passed 12 of 12 trials. With `workload.span=128h` all 12 were inconclusive, for their missing rows.

**Cause.** `LongerSpans` dropped an inconclusive execution, and the first one's pass stood. One other seed, in which no card was quiet, then marked the timer as tested.

**Fix.** Any longer execution that does not pass takes the first's place, and its reason names the span. 5 of 8 trials of that job are now inconclusive, and so is the run. It is no failure, since a timer that
sets itself again might yet emit the rows, as in any trial.

**Test.** `LongerSpansIT.rowsThatAreMissingThereBarAPass`, with the mended twin.

**Cost.** One undecided longer execution bars a run's pass, as any other trial does.

# A query had no limit of work, and `CUMULATE` cost it a row for each window

Status: fixed in 0.10.0.

**Found by** a model, testing a daily count of distinct users. The query took 284 CPU-seconds for the job's 46.

**Cause.** Each row went to each of its windows, where Flink keeps slices. Only a job's own queries had a limit, so one in a spec could run for hours with no verdict.

**Fix.** [Windows that overlap are totalled by slices](../query-slices-and-keys.md): 0.17 CPU-seconds for 64. A spec's queries stop after a billion rows and a thousand more for each event, and the trial is then inconclusive and names the cure.
Their reruns have no limit, since they cost what the first run did, and one that stopped would turn an excused difference into a failure.

**Tests.** `LargeTablesTest.theWorkOfWindowsThatOverlapGrowsWithTheRowsAndTheResults` and `slicesChangeNoRow`. `TogetherTest` shows that a query stops at a limit. No test reaches the limit of a trial, which takes minutes. A trial of 100,000 events with a self-join of three billion pairs did, and was inconclusive.

**Left.** If such a join has no key at all, aiming makes all its pairs first, and fills the heap or does not end.

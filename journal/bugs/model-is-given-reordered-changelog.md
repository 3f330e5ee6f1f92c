# A mirror that reorders its changelog passes under a model

Status: fixed.

**Found by** a model, testing the core. A `rebalance()` let a key's changes overtake each other, so some keys ended with an older row. A query failed the job.

**Cause.** The model is given the events as they reach its stage, so it made the same mistake.

**Fix.** If a key's changes have come out of order, the model also runs with them in the log's order. An upsert must end alike in both.

**Dropped.** Failing any such overtaking would fail a job, and its model, that go by each change's version.

**Cost.** One more run of the model, only then. It is skipped if the model goes by watermarks and an event was late, since another order has other late events.

**Test.** `OtherHabitsIT.aModelDoesNotShareItsJobsWrongOrderOfChanges`.

# A right job that drops stale events failed over the longer span, even without faults

Status: fixed in 0.6.0.

**Found by** a model, mending [the age of replayed events](longer-span-replays-old-events.md). A job drops events that are over half an hour old by the clock, and sums the rest by the day with a timer.
With 1,500 events and no idleness, it failed over the longer span with `wrong-total`.

**Cause.** The span grows and the events do not. A producer's batch of 16 is sent when its last record has happened, which is then over half an hour after its first.

**Fix.** A longer execution that does not pass is repeated with the clock set back by more than its span. If the findings are the same, they stand. If not, the events' age may be the cause, so the same events
are sent one by one, each with its wait cut by the factor by which the span grew (`Lane.sendSooner`). That execution's verdict counts, and a case that is shrunk from it keeps those waits.
The job now passes 10 of 10 trials, and one that also keeps what its timer should clear fails 6 of 6.

**Weighed on paper.**

| Option | Why not |
|---|---|
| More events | Hides what waits for a quiet key, which the longer span is there to test |
| Short waits in every longer execution | Fewer events would overtake a timer that is due, so some wrong jobs would pass |
| Let a batch's events all happen just before it is sent | Few would then be stamped on a boundary |
| Let the execution with the clock set back decide | It would excuse a job that wrongly compares the clock with an event's time |

**Test.** `LongerSpansIT.norForTheAgeOfThoseThatWaitInAProducersBatch` and `butWhatItsTimerLeavesBehindStillFails`, `LongerSpansTest`, `ShortWaitsTest` and `ShrinkerTest`.

**Cost.** A failure over a longer span takes one more execution, and up to four more if it changes with the clock. Such a job is then not tested with long batches over that span.
A case with short waits has the new field `workload.timing`, which earlier releases refuse. A preloaded input is still a span old.

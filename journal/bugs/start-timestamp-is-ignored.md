# A source that started in the middle of a recording read all of it

Status: fixed.

**Found by** a model, testing recorded inputs. A source started at the timestamp of the 101st of 200 records. It passed under a query for all 200, and failed under one for the last 100.

**Cause.** A fixed time [stood for the first record](../starting-offsets.md), since each seed has its own calendar. A recording has production's.

**Fix.** A time within a recording starts each partition where Kafka would. A time after it still stands for the first record, or an old incident could no longer test a job whose start has moved on.
No trial can judge a fixed start on a generated input, so a script's is [held to `contract.ddl`](ddl-options-not-compared.md). A jar's is not judged there, and fixed offsets are judged nowhere.

**Cost.** Such a job fails with `lost` unless its contract leaves out the same records.

**Test.** `SqlInputsIT.aStartingTimeWithinARecordingSkipsWhatKafkaWould`.

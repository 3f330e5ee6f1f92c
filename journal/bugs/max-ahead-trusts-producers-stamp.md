# `max-ahead` was measured against the same wrong clock

Status: fixed.

Found by a model, testing recorded inputs and chains. A recorded payment was ten years ahead, and so was its Kafka timestamp. The job that drops it failed with `lost`, and the job that lets it through passed.

**Cause.** The oracle compared the event time with the record's timestamp, which by Kafka's default is the producer's too.

**Fix.** It is compared with when the record reached its topic. The same holds in a chain, where Flink's sink stamps a row with its event time.

**Cost.** A job that screens by the record's timestamp now fails on such a recording, as it would in production. Nothing contradicts the stamp of a partition's last record, so that is believed unless it is over 400 days off.

**Test.** `ArrivalsTest.aRecordFromTheFutureIsImplausibleThoughItsOwnTimestampAgrees`.

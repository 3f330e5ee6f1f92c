# The guard gave a sound job's watermark up before sessions

Status: fixed.

Found by `KafkaConnectorIT`. After a new deployment, `flink-visits` reopened a session in one seed.

**Cause.** [Sessions had begun to count](guard-stop-is-off-for-some-jobs.md) against a restored watermark. A subtask's first 33 records were about half a minute behind it. With a gap of 30 s, each looked too late.

**Fix.** Before sessions, a record counts only from 15 minutes behind. The example then passed 300 of 300 small trials. A shift by a time zone still counts.

**Cost.** [A smaller shift that the digest does not see](guard-misses-small-shift-before-sessions.md) is missed there.

**Test.** That one, and `LatenessTest.aRecordThatASessionMayDropCountsOnlyFromFarBehind`.

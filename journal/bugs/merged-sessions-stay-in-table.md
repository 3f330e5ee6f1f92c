# A table kept each session beside the one that merged it, and passed

Status: fixed in 0.6.0.

Found by a model, testing the connectors.

**How it showed.** Session windows with allowed lateness were upserted into a table with the key `(card, opened, closed)`. A late event lengthens
or joins sessions that have fired. The merged session has other bounds, so it was inserted, and its parts stayed. With no fault, 105 of 1,269 rows
lay inside another, the table's sum was 24% too high, and the trial passed. The same held for a compacted topic, and for a key of only the start.

**Cause.** A session was allowed to take the record key of a part, but nothing asked that the parts go. Nor could a job remove them: a tombstone
under `window` was `malformed-output`, and `DELETE` was inconclusive. A `MERGE` that deleted did so unseen.

**Fix.** Flink's window operator retracts nothing when it merges, so the job must. An upsert of sessions may now delete rows, by a tombstone,
an equality delete, `DELETE` or `MERGE`. In the end `StandingSessions` looks at what a reader by key is left with. A part beside the session
that merged it is `duplicate`, and a session that is gone though none merged it is `lost`. A delete from any other checked table, but for a model's upserts, is inconclusive,
now also by `MERGE`.

**Tests.** `MergedSessionsTest` and `DeletedRowsTest`. By hand, on Flink: the job above fails with 105 duplicates, and one that writes to Kafka with a key of
the start fails with 48. A twin that sends tombstones through an exactly-once `KafkaSink` passes 24 of 24 trials with faults, and 8 of 8 with
100,000 events. A twin whose `MERGE` deletes the rows within its bounds passes 24 of 24. Iceberg was tried only as scripted rows, and
`DELETE` was compared with a real PostgreSQL [only later](jdbc-deletes-unlike-postgres.md).

**What surprised us.**

- Overlap is no proof of a merge, and neither is containment. A session can grow around one that was purged, and then both are owed. So the model is asked.
  For that reason the `MERGE` twin is not right for every input: with 5% of events too late and 20 keys, it fails 2 of 40 trials as `lost`.
  In the one that we took apart, it had deleted a purged session of 856 cents that no other row held.
- The job needs no lateness to be wrong. With none, the plain upsert fails 20 of 60 trials with faults: an event is in time in one history and too late in the other,
  and the table keeps the sessions of both. In the seed that we took apart, rows of 3,363 and 368 cents stood beside one of 3,731, which was all the input.

This holds under `contract.window`. `stages` and `model` have [a page of their own](merged-sessions-stay-under-stages.md).

**Cost.** Two entries in memory for each row of such an output. No format changed.

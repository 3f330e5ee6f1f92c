# Right watermarks fail before a ChangelogNormalize

Status: fixed.

**Found by** a model, testing SQL. With `cdc-events-duplicate`, about half the trials of a temporal join said that every watermark was at least 18 s behind. Each was exactly 5 s behind.

**Cause.** The column of event time is marked only after that keyed operator, and the search for it stopped there. It fell back on Kafka's timestamp, which is the time of sending, and took the difference for a shift of the job's time.

**Fix.** The search goes through a ChangelogNormalize that answers each record at once. It never falls back on a record's timestamp for rows that SQL reads.

**Cost.** With mini-batches that operator's rows cannot be told apart, so that input's lag is not measured. Assuming no shift there would fail a job in a local zone.

**Test.** `ChangelogScriptIT.aChangelogsTimeIsReadAfterItIsNormalized`.

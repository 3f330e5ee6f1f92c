# No trial batched the upserts of a JDBC sink

Status: fixed.

**Found by** a model, testing the connectors. Its job inserted a window's first row with one sink, and updated it with another. An update that was flushed before its insert was lost, with no fault at all. Every seed passed.

**Cause.** The connector binds its rows only as it flushes, so a batch's rows have no lineage. Under a window or stages with an upsert, the host therefore set every batch size to 1, and said that all of the sink was real.

**Fix.** Half of the seeds keep the job's batch size under every contract, by turns, so any three in a row try both. The oracle judges those rows by value, as it does for any sink that buffers. The job now fails 16 seeds of 32.

We had expected to need lineage through the connector's buffer, by the records' identity. Every right JDBC job in the corpus still passes without it, and every wrong one still fails.

**Cost.** The seeds that batch do not check lineage.

**Test.** `BatchesIT`.

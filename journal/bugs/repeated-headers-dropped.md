# Repeated headers, and those with a null value, were not played

Status: fixed.

Found by a model, testing recorded inputs and chains. A job that throws on a header with a null value passed on a recording that has one.

**Cause.** Headers reached a job as a map, which holds all that a generated record can have.

**Fix.** `Partition.forEachHeader` gives them in their order, and Flink's Kafka source is fed from that. A case saves them as a list, as `kcat` does.

**Dropped.** Changing what `Partition.headers` returns. Pipelines call it.

**Cost.** None.

**Test.** `RecordedFileTest.everyHeaderIsPlayedAndKeptInACase`.

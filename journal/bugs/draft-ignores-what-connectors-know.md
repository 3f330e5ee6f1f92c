# A draft took tables for logs, and replaced JDBC sinks

Status: fixed.

Found by a model, drafting public jobs. A right job on a CDC source crashed on a drafted `op` that was empty, and failed 5 of 8 trials. A right Table API job into `upsert-kafka` was drafted `exactly-once`, and failed 8 of 8.
A job that duplicates rows over JDBC passed with nothing proved, since the draft replaced its sink and offered only an assumption.

**Cause.** The sketch of a job had each connector's topic and fields, but not whether its records are a table's changes, nor whether a sink could run on a database.

**Fix.** It [now has both](../drafts-from-connectors.md).

**Test.** `DraftedTablesIT` and `DraftedLinesTest`. Flink CDC's own source was checked only with the job that showed the bug, since the build does not have that connector.

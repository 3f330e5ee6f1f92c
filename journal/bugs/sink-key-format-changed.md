# A sink whose keys changed their format passed

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** An `upsert-kafka` sink went from `'key.format' = 'json'` to `raw`, and passed. In a compacted topic, no new row would replace an old one.

**Cause.** The agreed key format was used only to write a source's keys.

**Fix.** Every option but a listed few is [held to the agreed ones](../a-script-is-held-to-its-tables.md), a format's own options included.

**Cost.** None beyond that rule's.

**Test.** `AgreedTablesTest.onlyAHarmlessChangeMayPass`.

# Exports lack the records' keys

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** broken promise.

**Promises:** docs/exports.md ("--out writes all that the oracle saw, so you need not take its word for a finding"). An upsert to Kafka uses the id as its record key
(right), or the card (wrong: a compacted topic keeps one payment of each card).

**Expected:** the failing trial's export has the record keys, which are all that the finding is about.

**Happens:** outputs.jsonl has no key and no partition. The failing trial's rows are the passing trial's.

**Cause:** FolderRecording.writeRows leaves a row's Envelope out.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/exports-lack-record-keys` shows it on the packaged product.

# Exports lacked the records' keys

Status: fixed.

Found by a model, testing the clients and connectors. An upsert with the wrong record key failed, but its exported rows were those of the right job. Nobody could check the finding.

**Cause.** `FolderRecording` wrote a row's value and not its envelope.

**Fix.** A row's line has its partition, key and headers, or its row in a table, and says whether it deletes.

**Test.** `MendedCaseIT` holds each exported key to its row.

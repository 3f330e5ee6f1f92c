# A backup to a full disk blames the coordinator

Status: fixed.

Found by a model, testing the cluster of 0.7.0. It was fetched three times, and the error began with the leader's address.

**Cause.** Reading the connection and writing the file threw the same exception.

**Fix.** A failed write names the file, and is not tried again.

**Test.** `PartialBackupTest`.

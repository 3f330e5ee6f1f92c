# A relayed backup was cut short with status 200

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. A follower passed on the first 256 MiB of it, to a caller that could not reach
the leader.

**Cause.** Every route was relayed, and an answer past the limit was cut without an error.

**Fix.** A backup is not relayed, as the manual says, and an answer past the limit is an error.

**Test.** `BackupCallTest.aFollowerDoesNotRelayABackup`. The limit has no test.

**Cost.** None.

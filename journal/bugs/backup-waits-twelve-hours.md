# A backup on a dead connection waits twelve hours

Status: fixed.

**Found by** a model, testing the operator's tools. A firewall forgot the backup's one connection, and the command waited, whatever `--patience` said.

**Cause.** Any answer of the leader, on any connection, [excused the silence](backup-hangs-on-silent-leader.md).

**Fix.** Silence is excused only before the first byte, and only while the leader says that it is preparing a backup (`GET /v1/backup/preparing`). Otherwise the backup begins again after the patience, three times in all.

A plain limit on silence would end every backup of a state that takes long to check. Bytes that keep the connection alive would begin the reply, which then cannot name an error.

A killed backup also left its partial file for good, unless a later one had the same name. The file is now locked while it is written, and each backup deletes the unlocked ones in its folder.

**Cost.** A leader of 0.7.0 cannot say whether it prepares, so until the first byte it is believed as before.

**Test.** `BackupCallTest.aBackupWhoseOwnConnectionDiesInSilenceBeginsAgain` and `aBackupDeletesWhatAKilledOneOfAnotherNameLeftButNotALiveOnes`.

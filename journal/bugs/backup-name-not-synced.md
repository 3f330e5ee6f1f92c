# A backup was gone after a loss of power

Status: fixed in 0.6.0.

**Found by** a model, testing durability. `cluster backup` had exited 0, and the data lay under a hidden name.

**Cause.** The file was synced and renamed, but its folder was not synced.

**Fix.** The folder is synced after the rename.

**Test.** `BackupCallTest.aBackupsNameIsSyncedAfterItsContent` reads the syncs from the JDK's flight recorder. The script that found it cuts a file system's power, and lost the backup in 0 of
3 cuts, and in 3 of 3 before.

**Cost.** One sync.

# A backup that was ended by a signal left a hidden partial copy

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. A nightly backup that timed out would have filled its disk with files that `ls` does not show.

**Cause.** The file was deleted in a `finally`, which a signal does not run.

**Fix.** It is deleted at the JVM's exit too. After `kill -9` it stays, but is no longer hidden. A name that a repeat takes over would let two backups at once write into one file.

**Test.** `InterruptedBackupIT`.

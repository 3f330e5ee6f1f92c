# Founders from two backups with one index listed different runs

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. All three were ready.

**Cause.** Raft knows a restored snapshot only by its index.

**Fix.** [Each restored node names its backup](node-from-other-backup-never-joins.md), and stops if another founder names a
different one.

**Test.** `MixedBackupsTest.foundersFromTwoBackupsDoNotFoundAGroup`.

**Cost.** None beyond that fix's.

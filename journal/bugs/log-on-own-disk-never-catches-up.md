# With its log on another file system a follower could take no snapshot

Status: fixed in 0.6.0.

**Found by** a model, testing the suspects that earlier testers had left. It exited with "Invalid cross-device link" at every
start.

**Cause.** Installing a snapshot always linked its tables.

**Fix.** They are copied if the two folders are on different file systems.

**Test.** `DatabaseTest.aCheckpointOnAnotherFileSystemIsInstalled`, which is skipped where `/dev/shm` is not a second one.

**Cost.** On such a layout each snapshot is a full copy, as it was before.

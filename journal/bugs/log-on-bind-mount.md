# With its log on a bind mount a coordinator could neither back up, restore nor be refilled

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. `DATA/log` was a second mount of the data folder's own file system, as two Docker volumes are.
Every backup and restore exited with 3, and a follower that needed a snapshot exited at every start, each with "Invalid cross-device link".

**Cause.** [The fix for a log on its own disk](log-on-own-disk-never-catches-up.md) guessed from the two devices whether a hard link would work. Linux refuses one between any two mounts.

**Fix.** `Durable.tryLink` tries the link, and both callers copy if it is refused.

**Test.** `RestoreTest.aLogOnASecondMountOfTheSameFileSystemIsRestoredAndBackedUp`, which is skipped where a process may not have mounts of its own.

**Cost.** On such a layout each snapshot is a full copy.

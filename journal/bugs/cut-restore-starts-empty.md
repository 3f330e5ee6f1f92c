# After a cut restore the coordinator started empty

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. The restore could not be repeated, and the node called itself ready with no
runs.

**Cause.** Only an exception cleaned up, and nothing marked the folder.

**Fix.** A restore takes the folder's lock, syncs a file `restoring` first and removes it last. With it there a coordinator does
not start, and a restore begins again. A restore that fails leaves the mark too. A signal that comes before the mark is covered by
[`--for-restore`](restore-path-differs-from-unit.md).

**Test.** `RestoreTest.aFolderWhoseRestoreDidNotFinishDoesNotStartAndCanBeRestoredAgain`.

**Cost.** After a refused backup, the folder must be emptied to start without one.

# While one worker's disk hung, a run never ended

Status: fixed in 0.6.0.

Found by a model, testing the workers, with a frozen file system. The right reference job passed all its seeds on the sound worker, and then waited for rechecks that only the other could make. That one sent its heartbeats, held a trial, and reported nothing.

**Cause.** Every defence against a bad disk began with an exception. A disk that hangs throws none.

**Fix.** When a commit that a worker holds stands still, `DiskWatch` writes a byte through to the disk, on a thread of its own. If that has not returned after a minute, the worker hands those commits back and says why, as for a full disk.

The finder suggested a deadline for a fetch, or for a trial that does not start. I did not take it: a large jar on a slow link is slow too, and would end a lone worker's run, and a disk can hang just as well while a runner starts or reads. The probe asks the disk itself.

**Test.** `DiskWatchTest`, which fails without the fix, the finder's script, and `hung_disk` in `checks/faultsuite/one-sick-worker`.

**Cost.** At most one small synced write in five seconds, and only while something stands still.

**Not covered.** The second worker of a kept 0.4.0 or 0.5.0 is that release's code, and hangs as before. Only the data folder's disk is asked.

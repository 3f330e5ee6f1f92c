# A read error on one worker was saved as the job's failure

Status: fixed in 0.6.0.

Found by a model, testing the workers. With a failing disk, a worker saved all 40 seeds of an example as crash loops.

**Cause.** The class loader threw into whichever task was running, and the simulator took that for the job's exception. The disk was looked at only after an inconclusive result.

**Fix.** `Troubles` notes a machine's failure where it arises: an unreadable entry, or an `IOException` that native code makes for EIO, ENOSPC, EMFILE and their kin. It counts whoever catches it. The trial has no verdict, and the runner is replaced. The disk is also checked after a failure. What this list misses is left to [a second witness](exception-saved-on-one-word.md).

**Test.** `TroublesTest`, `HarnessTest.aTrialDuringWhichTheMachineFailedHasNoVerdictThoughNothingWasThrown`. The finder's script, with a loop device, passes. The case in `HarnessTest` was later seen to fail with the fix taken out.

**Left out.** A read-only file system is not on the list, since a job's logging may meet one harmlessly on every trial. The same words in an exception that a job makes itself do not count.

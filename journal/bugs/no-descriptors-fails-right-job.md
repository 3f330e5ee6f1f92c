# A runner's lack of file descriptors was saved as the job's failure

Status: fixed in 0.6.0.

Found by a model, testing the workers. The JDK could not read its crypto policy in one trial, and the failures outlasted the shortage.

**Cause.** The JDK's initialiser failed for good, and its error counted as the job's.

**Fix.** The patched `IOException` and `FileSystemException` [note the system's refusal](failing-disk-fails-right-job.md). From then on the runner answers every request with that, also one to open a commit, which used to be refused as bad input.

**Test.** `TroublesTest.itCountsEvenIfTheJdkOrAnEngineCatchesIt` shows both paths with a full device. Only the finder's script, which passes, really runs out of descriptors.

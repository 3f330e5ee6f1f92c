# A worker whose data folder is wiped confirms its own failure

Status: open.

Found by a model, testing the cluster. One sick worker with default options failed a right job, and the failure waited for a witness, also across a restart. With its folder wiped, the worker confirmed the failure. The build then failed for good, and `cluster distrust` did not help, since saved verdicts never change.

**Cause.** A worker's machine is by default the first name that it had on its data folder, and that name has a random ending.

**Why it is open.** The host's name would outlive the folder. But containers on one machine differ in it, and clones of one image can share it, so it is a guess too. Requiring `--machine` is right, and breaks every worker's command line. Until that is decided, the manual says to pass it before a wipe. The Kubernetes files pass the node's name.

**Test.** `WorkerCommandTest.aMachineLastsAsLongAsItsDataFolder`.

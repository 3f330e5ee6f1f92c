# A worker whose data folder is wiped confirms its own failure

Status: fixed in 0.9.0.

Found by a model, testing the cluster. One sick worker with default options failed a right job, and the failure waited for a witness, also across a restart. With its folder wiped, the worker confirmed the failure. The build then failed for good, and `cluster distrust` did not help, since saved verdicts never change.

**Cause.** A worker's machine was by default the first name that it had on its data folder, and that name has a random ending.

**Fix.** With neither `--machine` nor `--name`, the machine is the id that the system stores in `/etc/machine-id`. Systems without one are all the machine `unnamed`. The two errors are not alike: one machine taken for two fails a right build for good, while two taken for one end a run inconclusive, with the cure in its reason. So every doubt goes the second way.

| What lost | Why |
|---|---|
| The host's name, alone or with the id | A container gets a new one each time, together with its empty folder |
| The kernel's boot id | A reboot makes a new machine |
| The id with the folder's path | A worker that moves to another folder is its own witness again |
| Requiring `--machine` | It breaks every worker's command line, also where the system can say it |

Two workers on one host with no names are now one witness, which is true.

**Test.** `WorkerCommandTest.aMachineOutlastsItsDataFolder`.

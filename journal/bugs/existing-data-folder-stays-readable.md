# A data folder that already exists stays readable to all

Status: fixed.

**Found by** a model, testing the cluster and the operator's tools. In a data folder that the operator had made, any user of the host could read every team's specs.

**Cause.** Only a folder that the node made itself was private.

**Fix.** A node closes its data folder at each start, and also the folders in it that hold the log, the state, the chunks and a worker's jars. It cannot close a volume that another user owns, as under Kubernetes, and it leaves a sticky folder such as `/tmp` alone. The inner folders cover both.

Refusing an open folder would have stopped the shipped workers, whose `emptyDir` belongs to root.

**Cost.** Another user's backup agent can no longer read the folder.

**Test.** `RestoreTest.nothingThatIsStoredInAnOpenVolumeCanBeReadByOthers` and `ClusterFileTest.aFolderThatExistsIsClosedUnlessItIsShared`.

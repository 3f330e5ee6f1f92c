# The manual's restore filled another folder than the units use

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. The cluster came up ready and empty.

**Cause.** The manual named one folder, the systemd unit a second and the Kubernetes file a third, and nothing told a cluster that
it was meant to be restored.

**Fix.** `deploy/README.md` has the steps for each. `cluster init --for-restore` gives the files a
[landmark](wiped-founders-start-empty-cluster.md) that any backup reaches and no blank disk does, so a wrong folder stops the
cluster from serving. `cluster up --restore` does the same.

**Test.** `RestoreTest.aClusterThatWasMadeForARestoreDoesNotServeWithoutIt`. The steps were not run on systemd or Kubernetes.

**What failed.** A cluster of one served in spite of the landmark: Ratis elects it with no vote for the gate to refuse, and its
first entry reached the landmark. It is now refused before Ratis starts.

**Cost.** One new option.

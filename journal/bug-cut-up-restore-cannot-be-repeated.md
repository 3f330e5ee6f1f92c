# A restore that was killed cannot be repeated

Status: open.

**Found by** a model, testing the operator's tools.

**Kind:** promise.

**Promise:** an interrupted restore can be repeated. `cluster up --restore BACKUP` is killed while it unpacks the backup.

**Expected:** the same command then restores and starts the cluster, as a repeated `cluster restore` does.

**Happens:** exit 3, "already holds a cluster's credentials", with or without --restore. Nothing says to delete the folder.

**Cause:** UpCommand.create lets ClusterSetup.create finish before the restore, and writes cluster.yaml only after it.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run operator/cut-up-restore-cannot-be-repeated` shows it on the packaged product.

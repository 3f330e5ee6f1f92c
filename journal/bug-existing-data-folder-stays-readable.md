# A data folder that already exists stays readable to all

Status: open.

**Found by** a model, testing the cluster and the operator's tools.

**Kind:** security.

**Promise:** data folders are readable only by their owner. The operator makes the data folder first (`mkdir`, or a mounted volume: mode 755), and starts the coordinator
on it.

**Expected:** no other user can read what is stored, as in the control, where the node makes the folder; or a refusal.

**Happens:** the folder stays 755, and the log and the state are written 644, with no warning. They hold every team's spec, with its options and its files (recorded
inputs).

**Cause:** SecretFiles.createFolder leaves a folder that exists as it is, and all under it is made with the umask.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run cluster/existing-data-folder-stays-readable` shows it on the packaged product.

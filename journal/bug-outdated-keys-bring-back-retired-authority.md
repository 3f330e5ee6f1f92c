# An outdated `authority.yaml` puts a retired authority back into the files

Status: open.

**Found by** a model, testing the fixes to the cluster.

The sibling of retire-keeps-leaked-authority; 0.7.0 has it too. The workers' authority was rotated and retired. An authority.yaml from before that is used for `retire
coordinators` (`rotate coordinators` does the same).

**Expected:** a refusal, as `retire workers` now gives, or files that still work.

**Control:** the current authority.yaml.

**Happens:** exit 0. worker.yaml is overwritten with a certificate of the retired authority, which the cluster refuses, and each coordinator.yaml names the retired
authority as workerAuthority again.

**Cause:** Rotation.rewrite writes both authorities' keys, but only the named one is compared with the cluster's.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run cluster-fixes/outdated-keys-bring-back-retired-authority` shows it on the packaged product.

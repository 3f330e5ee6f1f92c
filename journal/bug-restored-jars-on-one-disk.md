# A restored cluster serves while its jars are on one disk

Status: open.

**Found by** a model, testing the operator's tools.

**Kind:** loss.

**Promises:** a run keeps its jars through the loss of a minority. One of three coordinators is restored, as deploy/README.md allows. The cluster answers for the restored
run, and then that one disk is lost. The manual's only guard is "keep the backup until all are ready".

**Expected:** whatever the cluster serves survives one lost disk.

**Happens:** chunks of the jars and of the kept release are gone. No node becomes ready, and no backup can be taken.

**Cause:** nothing waits for a majority to copy a restored node's chunks (ChunkRepair does so in the background).

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run operator/restored-jars-on-one-disk` shows it on the packaged product.

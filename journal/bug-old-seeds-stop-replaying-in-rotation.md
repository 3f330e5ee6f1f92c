# Older releases' seeds do not replay during a rotation

Status: open.

**Found by** a model, testing the operator's tools.

**Kind:** replay.

**Promises:** older seeds replay, both releases gate, both authorities work. A cluster with a run of 0.6.0 is upgraded, and its coordinators' authority is replaced
exactly as docs/teams.md says.

**Expected:** `tidemark replay --cluster` of that run works at every step, as `status` does.

**Happens:** from the second restart of step 3 it exits 3: "has a certificate that the cluster file's authority does not vouch for. Is the file of another cluster?" That
lasts for each person until step 5 has reached their file, and nothing else makes them fetch it, since all commands of 0.7.0 work. Workers and CI of 0.6.0 read the file
in the same way.

**Cause:** KeptRelease.execute hands the user's file to the kept release, which reads only the first certificate under `authority`. Rotation.rewrite puts the old one
first.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run operator/old-seeds-stop-replaying-in-rotation` shows it on the packaged product.

# A replacement stalls the cluster if the newcomer restarts

Status: open.

**Found by** a model, testing the operator's tools.

**Kind:** hang.

**Promises:** one command replaces a member; a live majority serves. Of three members, c is dead, and `cluster replace c d` runs. a and b stay up throughout. d has just
got its vote, and is copying the jars, when it is killed and restarted. Its disk is kept.

**Expected:** a and b, a majority before and after the change, go on serving, and the command ends.

**Happens:** nothing is served, and the command waits. The members are a, b, c and d, and d cannot rejoin.

**Cause:** StopService.replace adds before it removes, also for a dead member. RejoinGate then needs c or a leader.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run operator/replace-stalls-when-newcomer-restarts` shows it on the packaged product.

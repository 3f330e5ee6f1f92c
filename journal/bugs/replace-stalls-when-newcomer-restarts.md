# A replacement stalls the cluster if the newcomer restarts

Status: fixed.

**Found by** a model, testing the operator's tools. A dead member of three was being replaced, and the newcomer restarted just after it got its vote. Nothing was served, though two sound members ran throughout.

**Cause.** The newcomer was added first. A majority of four then needed it, and it could not rejoin without a leader.

**Fix.** If the old member is not ready and the ready ones are a bare majority, the old one goes first. The newcomer is checked before that. The log had this order already, but the coordinator did not use it. `cluster replace` can be repeated if it was cut between the two steps.

[An earlier judgement](../suspects-cluster.md) held against this that the jars would be on two disks, and that a group of two needs both. With one of three dead, both were so already.

**Cost.** If the newcomer then never joins, the group stays at two until another is added.

**Test.** `ReplacementTest.thatOfADeadMemberOfThreeOutlastsTheNewcomersRestart`. It holds too if the newcomer is wiped, which the known issues had gone on listing.

# A machine that had been off since the upgrade could not be distrusted

Status: fixed in 0.10.0.

Found by a model, testing [the fix of distrusts](distrust-leaves-a-pass.md).

**Cause.** The state notes machines only from cluster version 0.10, and refused an unknown name as a typing mistake.

**Fix.** The leader looks for such a name among the older verdicts, newest first and outside the log. If it has read three million without an end, it takes the name, since it cannot rule it out. To note all machines during the upgrade would have put a scan of 90 days' verdicts through the log.

**Cost.** While a cluster keeps that many older verdicts, a misspelt name is not refused.

**Tests.** `DistrustTest.aMachineThatHasBeenOffSinceTheUpgradeIsFoundByItsVerdicts` and `aSearchThatStopsAtItsBoundRulesOutNoMachine`.

# A run of rechecks got no share of the fleet

Status: fixed.

Found by a model, testing the cluster's answers to its clients. A passed commit was run again with `run.recheck=1`. It got a few percent of the fleet, whatever its team's weight.

**Cause.** Only fresh seeds counted as work. Rechecks went one at a time behind other runs' backlogs.

**Fix.** Rechecks of reused verdicts count as fresh seeds while there are more of them than the fleet has slots. They count in the run's size too, or such a run would go before every gate of its team.

**Test.** `FairShareTest.aRunOfRechecksGetsItsTeamsShare`. The run took 253 simulated seconds, and now must end within 25.

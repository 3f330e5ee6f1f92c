# A failure that was reported just as its machine was distrusted kept its run open

Status: mended in 0.9.0.

Found by a model, reading the state machine while it [tightened the simulation](../tightening-the-simulation.md). No release had it.

**Cause.** The leader rules on a report when it arrives, and the log orders it later. If `cluster distrust` came in between, the state dropped the machine's words and then took this one. The leader's own copy left it out.
So the state counted an open seed that the leader never gave to a witness, and the run stood still until the next election.

**Fix.** The state takes no word of a machine that it distrusts.

**Test.** `OpenFindingsTest.aFailureThatTheLogOrdersAfterItsMachinesDistrustHoldsNoRunUp`. The simulated operator comes only once runs have stopped, so 3,000 histories did not show it.

# A new leader moved workers from run to run

Status: fixed in 0.10.0.

Found by a model, reading the scheduler. With four teams at work, an election cost 51 of 128 simulated slots their runners.

**Cause.** Which team and run a worker served was the leader's soft state. A new one gave each worker to whichever team then seemed to lack most.

**Fix.** A worker that joins with a run's trials counts as serving it, and no worker moves until the fleet has mustered.

**Test.** `FullSizeRunsTest.aNewLeaderLeavesTheWorkersWithTheirRuns`.

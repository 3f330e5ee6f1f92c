# Another team could read a run's --set values

Status: fixed in 0.10.0.

Found by a model, testing the operator's tools. A token that was refused a commit's spec read `workload.keys=31337` under `sets` in the run's status.

**Cause.** A status was the same for every caller, though those values are part of the spec.

**Fix.** `SetValues` hides them in the status, the lists and the dashboard, but for the owner and administrators. The keys stay, so that anybody can see that the spec was changed.

**Test.** `AccessTest.onlyItsTeamOrAnAdministratorReadsTheValuesThatARunSet`.

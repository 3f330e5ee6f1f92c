# The run of a job that does not replay was abandoned

Status: fixed.

Found by a model, reviewing the simulation's promises. With their exception for such jobs taken out, seed 60 broke them.

**Cause.** A failed seed waited for two equal executions, which such a job never gives.

**Fix.** The job is blamed once its passes differ too, and they would with any one machine left out. The failure is then saved, as the verdict or beside it, and the run has an alarm.
Seed 2000000297 then showed a second cause: each run of a commit wanted its own witness for a pass, and a lone worker's tries ran out. One run's will now do.

**The simulation** no longer lets such a run be abandoned. It had also let any result stay unconfirmed once its seed had failed. `Corroborations` now forbids that after a second machine has given the same.
My first form of that check was broken by 15 of 1,500 histories. In the four that I read, the second worker had just come back, and could have been the first under a new name. So it looks only at times with no faults.

**Cost.** A lone sick machine that gives three different results for a seed raises an alarm.

**Test.** `ConfirmedFindingsTest.aJobThatFailsOnceAndNeverReplaysFailsWithAnAlarm`, `HistoryTest`, and the planted mistake `IGNORING_A_SECOND_MACHINE`.

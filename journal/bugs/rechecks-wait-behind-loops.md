# A run's last rechecks waited behind a commit that loops

Status: fixed in 0.6.0.

Found by a model, recording clients of 5 coordinators. Three runs got one recheck in 30 s after the faults had stopped.

**Cause.** There were two. Stalled trials were stopped only for a run that had fresh seeds left. And a looping run could put a trial in a worker's backlog, between the rechecks that only this worker could make. On the
scheduler's model, twelve rechecks of half a second took 21 s, and 63 s on two single runners after an election. I did not run the record again.

**Fix.** Stalled trials also make way for a sound run's returned seeds and rechecks, and for its trials that wait on that worker. A worker for which such a seed waits gets no looping trial.

**Test.** `UnderLoadTest.runsThatLackOnlyRechecksDoNotWaitForLoops`.

**Limit.** One loop in fifty cores is still spared, so that its run ends. A recheck that suits only that worker's one runner waits for that loop.

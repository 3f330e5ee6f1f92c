# A run passed with no clean recheck after a cancel

Status: fixed in 0.9.0.

Found by the simulated cluster, in one of 1,500 histories, once commits that reuse verdicts had been added to it. Reuse had no part in it.
A run was cancelled while its first seed was out twice. The second copy came from a warm runner, and the next run of that commit then passed at once.

**Cause.** The leader asks the runs that are going whether a seed is owed a clean recheck. With no such run, the answer was no, and the copy was saved as the recheck.

**Fix.** A warm runner's result ends no recheck while no run has its seed. It is still saved, and a disagreement still raises an alarm.

**Test.** `LateRecheckTest`.

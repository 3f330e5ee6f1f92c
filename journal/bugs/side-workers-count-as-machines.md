# Two side workers counted as two machines while their main one was paused

Status: fixed in 0.6.0.

Found by a model, testing [the fix that made it](first-upgraded-worker-confirms-itself.md). For an hour afterwards, a job that threw got no verdict from the cluster's only machine.

**Cause.** I had counted each worker that had no live main worker beside it.

**Fix.** The fleet counts machines by name.

**Test.** `SickWorkersTest.twoSideWorkersAreOneMachineWhileTheirMainOneIsSilent`.

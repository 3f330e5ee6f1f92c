# With a worker away, the rest reran a few looping seeds and nothing else

Status: fixed in 0.6.0.

Found by a model, testing the cluster's core. With one worker of three dead, a run did not end, and a right commit behind it got no trial in five minutes.

**Cause.** No looping seed can be settled while over a tenth of a small fleet is away. Each went out again 30 s after its last try, ahead of the fresh seeds. A few filled every core, so the run never
used up its seeds, and the five minutes after which it ends never began.

**Fix.** A try that could only repeat the worker's own word gets a core that would idle, and no other. A worker that fails most of a run's trials gets no fresh seeds while it has four unsettled ones for each slot, and no worker does beyond 1,000. So a commit that always loops
reaches those five minutes too.

**Test.** `UnderLoadTest.aRunWhoseLoopsNobodyCanConfirmEndsAndSavesNoneOfThem` and `loopsThatNobodyCanConfirmLeaveTheCoresToOtherRuns`.

**Cost.** In a busy cluster with a worker away, such a seed may get no second try before its run ends as inconclusive.

# A recheck went to the worker that could not run the seed

Status: fixed in 0.7.0.

Found by `checks/faultsuite/one-sick-worker`, in its case `no_heap`.

**How it showed.** A worker with too little heap ran out of memory on seed 0. A sound one then saved the right verdict, and the recheck went back to the first, which was idle.
Its second lack of memory was kept beside the verdict, and the run ended 12 s later than it could have.

**Cause.** Saving a verdict closes the doubts about its seed, so the recheck began with no memory of them.

**Fix.** A worker that mostly fails at a commit gets its rechecks only if no other is left to.

**Test.** `CleanRecheckTest.aWorkerThatCouldNotRunTheCommitGetsNoRecheckWhileASoundOneCan`.

**Left.** A sick worker may still hold a seed when another saves it. Its result is then kept beside the verdict, as promised, which that script would also report.

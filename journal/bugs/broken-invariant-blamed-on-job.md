# A broken invariant of the harness could be taken for the job's exception

Status: fixed in 0.7.0.

**Found.** By a model, reading the simulator. No invariant is known to have broken in a real trial.

**Cause.** Many are checked inside a call of the job's, as when it acknowledges a checkpoint. The simulator took what came out of that call for the job's crash, and the job could also catch it.

**Fix.** `Invariant` keeps the first breach. Nothing that is found afterwards counts, and the trial ends as the harness's error. What was found before still stands.
The simulator had a check of its own, and now uses this one, also for its clock, channels, tasks, log, checkpoints and transactions.
The oracle checks what it conserves: a record waits until it is taken, rows are paired one to one, and a write pays for one row, once its history's fate is known.

**Weighed on paper.** An `Error` in the place of the exception would not stop a job that catches `Throwable`.

**Test.** `HarnessTest.aBrokenInvariantInsideACallOfThePipelinesIsNoCrashOfIts`. None of the corpus's 1,152 verdicts breaks one of the new checks.

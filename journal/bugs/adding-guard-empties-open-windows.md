# Adding the guard to a running job emptied its open windows

Status: fixed in 0.6.0.

Found by a model, following the tutorial on a MiniCluster and Kafka. A job with no uids was stopped with a savepoint, got the guard, and started with no error. All that its windows held was gone.

**Cause.** Flink makes an operator's id from its place in the graph. The guard took the window's place, id and keyed state, so no state was unclaimed, and the window started empty under a new id.

**Fix.** A guard that is handed state which no guard wrote fails the job for good, before any checkpoint. Its message has the id to give the window with `setUidHash`. The manual, the tutorial
and the cure that `explain` gives now use a uid, and say what a running job needs.

**Wrong guesses.** `isRestored()` with no saved watermark is not the sign: it is also true for a guard that is rightly new in a restored job. The guard has to count the entries of its keyed backend.
Giving `of(keyed)` a uid of its own would have made Flink refuse instead, but would have changed the ids in every job that already uses that form.

**Test.** `SideBySideIT.aGuardThatTakesAWindowsStateRefusesTheRestoreAndItsAdviceWorks` reads the id from the message, follows the advice, and counts every event.
The original script takes a job that ends for a broken trial, so it now reports that it could not run, with the guard's message.

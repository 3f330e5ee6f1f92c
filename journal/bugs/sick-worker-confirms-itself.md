# While the sound worker was away, a sick one confirmed its own exception

Status: fixed in 0.6.0.

Found by a model, testing the workers. One of two workers had a JDK without a crypto provider. With the other paused for over 4 s, a right job was saved as failed in 6 of 6 seeds, for good.

**Cause.** [The second witness](exception-saved-on-one-word.md) may be a new runner "if no other worker can try", and that was asked only of the live workers. A sick machine is sick in every runner.
The rules for inconclusive results already waited for the absent, and this one had not been given that.

**Fix.** A worker confirms itself only while nine in ten of the usual fleet are present, and never once another has contradicted it in that run. Otherwise the run says what it waits for, and ends after five minutes with those seeds unsaved.
Meanwhile that worker gets no more fresh seeds than it has slots.

**Test.** `SickWorkersTest`: `aSickWorkerDoesNotConfirmItselfWhileTheSoundOneIsAway` (also for a recheck), `aRunEndsWithNothingSavedIfTheSecondWitnessStaysAway` and `aContradictedWorkerDoesNotConfirmItselfWhereTheOtherCannotTell`.

**Cost.** For an hour after a cluster has shrunk to one worker, a job that crash-loops is inconclusive after five minutes, where it failed at once. The reason quotes the exception.

**Left as it was.** A worker that is present but cannot run the commit at all is not waited for. With a second that is sick, that takes two bad machines and no good one.

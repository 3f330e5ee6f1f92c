# A sick worker outvoted a sound one whose trials were undecided

Status: fixed in 0.6.0.

Found by a model, testing the core. A draft spec makes every trial inconclusive. A worker with a bad JDK threw on the same seeds, confirmed that in a new runner, and had them saved as failed. That set the sound worker aside, and the sick one then failed the confirmed spec too.

**Cause.** Only a pass or a failure contradicted an exception. A worker that was undecided, or set aside, counted as one that could not try.

**Fix.** Any trial that ran to its end contradicts, whichever result comes first, and the worker that threw counts as having fallen short. A worker that is set aside is waited for, unless it has fallen short in this very run.

**Test.** `SickWorkersTest`: `anExceptionDoesNotOutvoteATrialThatRanToItsEndUndecided` and `aWorkerThatWasSetAsideOverAnotherCommitIsWaitedFor`. `aWrongJobStillFailsIfTheOnlyOtherWorkerIsTooSmallForIt` holds the exception to that rule.

**Cost.** In a cluster of two, a job that crash-loops waits while the other worker is set aside. If that takes over five minutes, its run ends inconclusive and quotes the exception.

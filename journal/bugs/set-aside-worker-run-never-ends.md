# A run did not end if its only workers were once set aside

Status: fixed in 0.6.0.

Found by a model, testing this release's workers. It was still running after 25 minutes.

**Cause.** A result of a worker on probation never reached the quorum, so the five minutes never began.

**Fix.** It is still no witness, but it is now the run's last trouble.

**Test.** `SickWorkersTest.aRunEndsIfItsOnlyWorkerWasOnceSetAside`. The finder's script passes.

# In a rolling upgrade, a sick worker confirmed its own exception before the others had started its harness

Status: fixed in 0.6.0.

Found by a model, testing the core. The first upgraded worker had a bad JDK. The sound one needed 12 s to start the new harness beside its own, and by then a right job was saved as failed.

**Cause.** [The earlier fix](sick-worker-confirms-itself.md) waits for workers that are away. This machine was not away, and its worker could not try. Two checks counted different sets.

**Fix.** A new runner confirms only if every machine has a worker of the run's harness. The fleet's size also counts machines now. It had been the largest group of one harness, so these two were a cluster of one, whose run ends at once.

**Test.** `SickWorkersTest.aMachineThatHasYetToStartTheHarnessIsWaitedFor`.

**Cost.** A worker of 0.4.0 never starts another harness. While only one worker has been upgraded from it, a job that crash-loops is inconclusive after five minutes, where it failed.

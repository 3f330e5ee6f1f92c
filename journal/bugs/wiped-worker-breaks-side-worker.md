# A worker that was wiped while it ran kept a broken side worker

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. Runs of a kept harness ended inconclusive, since the side worker could start no runner.

**Cause.** Its release is unpacked in the worker's data folder, and it was replaced only if its process had ended.

**Fix.** It is ended within a quarter of a second if its launcher is gone, and then replaced. A run waits for a cluster's only machine while that has yet to start the run's harness.

**What failed.** I first looked only every 3 s. Later runs passed, but the finder's script still lost the run that was going on: the only worker had handed it back twice by then.

**Test.** `KeptHarnessIT`, and `SickWorkersTest.aRunOutlastsTheReplacingOfTheOnlySideWorker`.

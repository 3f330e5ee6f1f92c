# A record that the broker had acknowledged was lost in a kill

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** A job that calls `send(record).get()` failed with `lost` in 2 of 60 trials.

**Cause.** The future and the callback completed at once, while the record stayed in flight for up to two minutes.

**Fix.** A receipt is settled when its batch arrives, and `get` flushes. That alone would have hung every job that waits for a callback on a semaphore, a monitor or in a loop of sleeps, since a trial has no producer's thread. So such a wait flushes the task's own producers too (`WaitingProducers`). A single sleep does not, or sleeping would pass for flushing.

**Test.** `OutagesIT.aKillLosesARecordOnlyIfNothingHasWaitedForItsReceipt`, with five ways to wait. `BrokerFidelityIT` shows that a real broker keeps such a record. It fails, with two cases of `ConnectionTest`, if a receipt is settled at once.

**What is left.** A loop that spins on a counter and never sleeps hangs, and the watchdog makes its trial inconclusive. The patched JDK has one more hook, in `LockSupport.park`.

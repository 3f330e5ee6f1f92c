# A busy wait for a producer's callbacks never ended

Status: fixed in 0.6.0.

**Found by** a model, testing this release's changes to the connectors.

**How it showed.** A job that calls `Thread.yield` until its own producer's callbacks come passed on 0.5.0, and was now stopped as an endless loop.

**Cause.** Callbacks now come only when a batch is delivered, and only parks, monitor waits and sleeps delivered one.

**Fix.** In a job's code, `yield` and `onSpinWait` count as sleeps that take no time. A future that is asked `isDone` 100,000 times flushes. The number is high so that a job which merely prunes its list of futures does not pass for one that waits.

**Test.** `OutagesIT.aKillLosesARecordOnlyIfNothingHasWaitedForItsReceipt`, with `yields`, `spins` and `asks`. Before the fix the test would hang, so its three jobs were replayed from the command line, where each was stopped.

**Left over.** [A loop that calls none of these](empty-loop-on-a-send-hangs.md). The report's asynchronous variant is [another bug](lookup-answered-by-callback-times-out.md).

**Cost.** None measured.

# Any wait flushed all of a producer's records

Status: fixed.

**Found by** a model, testing the sinks. A sink with its own producer waited at each checkpoint only for its last record, or for a second. On a real broker it then lost records in a crash. It passed every trial.

**Cause.** A producer had one batch in flight, and each wait delivered it, however short.

**Fix.** The job's own producer has a batch for each partition. A future delivers its own. A park delivers one, the newest first, and a caller that needs more parks again.
In half of the seeds with faults the broker is also slow, so that a wait of under 10 or 120 seconds times out. It recovers once the job has outwaited it or has restarted.

| Option | Why not |
|---|---|
| Every short wait times out | A right sink that throws on a time-out would never checkpoint |
| Only in an outage | An outage begins at a send, whose error such a sink heeds |

**Cost.** A sink that throws on its time-out restarts once more. The traces of jobs with their own producer change.

**Test.** `OutagesIT.aKillLosesARecordOnlyIfNothingHasWaitedForItsReceipt`, with four wrong waits and two right ones.

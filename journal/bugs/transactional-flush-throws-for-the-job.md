# A transaction's flush threw for a job that ignored its records' errors

Status: fixed.

**Found by** a model, testing the sinks. A team's own exactly-once sink flushed, and never looked at its callbacks. Kafka's `flush` returns normally when records expire, so the checkpoint completes without them. It passed 300 of 300 trials.

**Cause.** A transactional record was acknowledged as it was sent, and `flush` threw the broker's time-out itself.

**Fix.** For the job's own producer, a record is answered at the flush, the commit or a wait. A failure goes to the callbacks, and the transaction can then only be aborted. In most seeds a send no longer asks the broker, so an outage can begin at the flush.

**A wrong guess.** The records were first also flushed by a timer, as Kafka's thread would. The outage then met that flush, the next send threw, and the wrong sink passed 64 of 64.

**Cost.** Such a job gets no callback until it flushes, commits or waits.

**Test.** `OutagesIT.aTransactionsFlushTellsOnlyItsRecordsOfAFailure`. Its wrong sink fails 5 of 64 small trials.

# A sink that never flushed its Kafka transaction passed

Status: fixed.

**Found by** a model, testing the connectors. After a crash its sink resumed the transaction and committed it. On a real broker the records that were still in the producer are gone.

**Cause.** A transactional record reached the simulated broker at once.

**Fix.** If another producer commits a transaction that was never flushed, its records are lost.

**Limit.** Records that follow a flush in the same transaction are still kept.

**Test.** `ConnectionTest.aSuccessorCommitsOnlyWhatWasFlushed`.

# Any wait flushes a producer

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** false pass.

**Promises:** flush before the snapshot, "a sink that drops fails", docs/flink-sinks.md, "Failed records". Needs mvn. An at-least-once sink has a KafkaProducer of its
own. At a checkpoint it waits only for its last record's future (last-only), though partitions are acknowledged apart; or for a second, and then goes on (gives-up:
Future.get, ignores-result: Semaphore.tryAcquire). So the checkpoint completes with records in the buffer, and a crash loses them. Real.java shows each on a Kafka 4.2
broker.

**Expected:** FAIL with lost, as a sink that does not wait at all gets.

**Happens:** PASS in every trial, with "proved loss".

**Cause:** SentRecord.get flushes all of the producer's records, and get(timeout) drops its time-out. WaitingProducers.callerWaits does the same for any wait that can be
woken, however short.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/any-wait-flushes-the-producer` shows it on the packaged product.

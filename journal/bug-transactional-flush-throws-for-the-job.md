# A transactional flush throws the errors that a job ignores

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** false pass.

**Promises:** "an ignored send error ... fails", docs/flink-sinks.md ("a record's callback and future get a TimeoutException, but send and flush return normally. A job
that ignores the error fails with lost"). Needs mvn. A team's own exactly-once Kafka sink flushes in preCommit, and never looks at its records' errors. Kafka's flush
returns normally when records expire in an outage, so the checkpoint completes without them. Real.java shows that on a Kafka 4.2 broker.

**Expected:** FAIL with lost.

**Happens:** PASS in 300 of 300 trials, with "proved loss".

**Cause:** the overlay's KafkaProducer.send completes a transactional record with success at once, and TransactionManager.flush throws the broker's time-out itself. So
the trial restarts a job that would have gone on.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/transactional-flush-throws-for-the-job` shows it on the packaged product.

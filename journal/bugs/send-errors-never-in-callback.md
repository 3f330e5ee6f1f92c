# A producer that ignored the outcome of its sends passed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** It passed 60 of 60. With a real broker stopped for 15 s, 550 of 600 rows arrived, and the job saw no error.

**Cause.** No record ever expired. Trouble in a flush made the next `send` throw, which Kafka's never does, and so restarted and saved the job.

**Fix.** In an outage a record fails after `max.block.ms` or `delivery.timeout.ms`, and only its callback and future are told. What a callback throws is swallowed, as on the producer's thread.

**Test.** `OutagesIT`, `ConnectionTest`, and `BrokerFidelityIT`, which pauses a real broker and compares the answers. The first case fails in about one trial in four.

**Cost.** A receipt is held for each record in flight.

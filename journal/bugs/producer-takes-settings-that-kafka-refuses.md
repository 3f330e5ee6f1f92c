# A producer took settings that Kafka refuses

Status: fixed.

**Found by** a model, testing the connectors. Jobs with a `Long` for `transaction.timeout.ms`, too short a `delivery.timeout.ms` or an unknown codec passed. None starts on Kafka.

**Cause.** The stand-in read the few settings that it needs, as text.

**Fix.** The job's own client parses all of them by its `ConfigDef`, for producers and consumers. The two checks that Kafka's constructor adds are repeated.

We did not build a whole `ProducerConfig`. It loads plug-ins and config providers that may exist only on the job's cluster, and would refuse right jobs.

Our first try refused every `KafkaSource` in the seeds with a Turkish locale. Flink's builder lower-cases `EARLIEST` by the machine's rules, so `auto.offset.reset` is left out.

**Cost.** One parse for each producer.

**Test.** `ClientSettingsIT`.

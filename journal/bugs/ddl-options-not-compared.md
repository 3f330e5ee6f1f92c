# Another partitioner, or another path in a URL, passed

Status: fixed.

**Found by** a model, testing SQL scripts. After `init`, a keyed Kafka sink got `'sink.partitioner' = 'fixed'`, and an HTTP sink went from `/api/payments` to `/api/refunds`. Both passed.
The other way round, a line break in `avro-confluent.schema` made a right script inconclusive.

**Cause.** Every `scan.*`, `sink.*` and `properties.*` of Kafka counted as tried, and every URL as a host. A schema was compared as text.

**Fix.** `AgreedOptions` names the options of Kafka that a trial judges or that only tune. Any other must be as `contract.ddl` has it, and so must an address's path and parameters. A schema is compared as parsed.

**Cost.** An older `contract.ddl` lacks a partitioner, or a fixed start or end. Such a script is inconclusive until the file has the option, which the reason names. A file with no address still allows any.

**Test.** `AgreedTablesTest`: 12 cases failed before the fix.

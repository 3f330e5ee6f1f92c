# A job whose rows Kafka 4 refuses passed

Status: fixed.

**Found by** a model, testing the connectors. Rows of a global window are stamped with the end of time. A stock Kafka 4 refuses a record that is over an hour ahead, and Kafka 3 takes it.

**Cause.** The broker never looked at a timestamp. A first fix only listed the limit as assumed, beside a pass.

**Fix.** No trial knows the brokers' release, so the run is inconclusive until `assume.settings` lists `message.timestamp.after.max.ms`. The reason also gives the other cure, to send no timestamp.
Failing the job would be wrong on Kafka 3. Most of a topic's records must be ahead, since inputs have a few wrong clocks on purpose.

**Cost.** Such a job on Kafka 3 needs that line.

**Test.** `ClientSettingsIT`.

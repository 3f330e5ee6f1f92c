# Two Kafka sinks that shared their settings failed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** Two sinks from one builder, each bound by its uid, failed 20 of 20: the second output got all the rows.

**Cause.** The binding wrote the output's name into the job's own `Properties`, where the last one won.

**Fix.** Each sink gets a copy, `FlinkKafkaProducer` too.

**Test.** `OutputPlacesIT.sinksThatShareTheirSettingsKeepTheirOwnOutputs`.

**Cost.** None.

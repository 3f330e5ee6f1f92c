# Bindings, stubs and tables that named nothing were taken and ignored

Status: fixed in 0.6.0.

Found by a model, testing the clients. A `bindings` or `stubs` key that named no operator was accepted, as was a `tables` entry for an output that goes to Kafka.

**Cause.** Each operator looked its own names up in those maps, and nothing asked which entries were never used.

**Fix.** Each version's plan notes what its connectors and lookups answer to, and which topics it reads and writes. When the job is loaded, a key that no version has a use for is refused.
A Kafka sink that was named like an output with a table used to be taken for a JDBC sink; it no longer is.

The first attempt stopped at topics that a job computes as it runs. So a binding to an output is let through if a sink chooses its topic for each record, the job writes to Iceberg, or its own
classes name `KafkaProducer`. Such a name may be used on a path that no trial takes, so no trial can show that it is wrong.

**Test.** `UnknownNamesIT`. Its five refusals fail with the fix taken out, and its two exemptions fail with those taken out.

**Cost and limits.** A spec with a spare key must lose it, also one that served a previous release which the run no longer has. Cases are not checked, so that the saved ones open.

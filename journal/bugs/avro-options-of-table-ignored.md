# A table's own Avro schema and encoding were ignored

Status: fixed.

**Found by** a model, testing scripts and recordings.

**How it showed.** A source with an enum in `avro-confluent.schema` was sent strings, and failed with `crash-loop`. Each row of a sink with `'avro.encoding' = 'json'` was `malformed-output`.

**Cause.** The schema was always derived from the columns, and the encoding taken for binary.

**Fix.** `StatedSchema` gives the table's records its own schema, and an enum's column its symbols. A key's stated schema is used too. Trials have no built-in writer or reader of Avro's JSON, so that option is refused by name unless the spec gives a `codec`.

**Test.** `SqlScriptIT.aTablesOwnAvroSchemaIsUsedAndAvrosJsonIsRefused`.

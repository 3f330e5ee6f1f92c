# Rows that no consumer can read pass

Status: fixed.

**Found by** a model, testing versions and upgrades. A job renamed an enum, or widened a list of `int` to `long`. Avro's reader threw on every row.

**Cause.** A hand-written rule compared only the outermost types of each column. It also let through a renamed `fixed`, other values in a map, and any union. Protobuf's reader ignored `required`.

**Fix.** `AvroResolver` has Avro's own `ResolvingDecoder` turn each row into the contract's schema, and the row is malformed if that fails. The old rule stays for units and scales, of which Avro takes no notice. A message must have its required fields.

**Dropped.** Avro's `SchemaCompatibility` judges schemas and not rows. It refuses a nullable column that never holds a null, which is what Flink SQL writes.

**Cost.** A row whose schema is not the contract's is decoded three times. That was not measured.

**Test.** `OutputSchemasTest` holds 225 pairs of types to Avro's reader.

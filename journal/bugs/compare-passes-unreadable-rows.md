# Rows that are not in their schema's format pass under compare

Status: fixed.

**Found by** a model, testing the core. A job wrote JSON to a topic with an Avro schema. Broken JSON passed too.

**Cause.** The reader of whole rows took whatever it could not decode for a line of text, since a spec's format may be a mere default.

**Fix.** Such a result is malformed if the output has a schema, or if the row begins as a JSON object or with a registered schema's frame. Other text is still text. It costs nothing.

**Test.** `OutputSchemasTest.aRowInAnotherFormatThanItsSchemasIsMalformed`.

# A field that may be null never was

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. A job that unboxed a `["null", "long"]` passed. Nulls could not be asked for if an older
version had none, and a nullable record was always there.

**Cause.** Inference did not look at the union, `or null` had to fit every version, and the writers always took a record's branch.

**Fix.** An undescribed field is sometimes null in the versions that allow it. `or null` is refused only if none does. A nullable
record is left out in one event of 16, and all its fields are then null. A record of nulls and a null record have the same true values,
so a hash of the event chooses between them.

**Test.** `SchemaValuesTest.whatMayBeNullSometimesIs`, and `SchemaPairsTest`, which holds the truth to what Avro reads.
`aRecordStaysIfOneOfItsFieldsIsNeverNull` guards against too many nulls. At first it passed with that guard taken out, since its input
had no field that could be null, and so took a shorter path. It now has one, and fails.

**Cost and limits.** The key, the time and `deduplicate-by` are never null, nor is a record around one of them or around a field that
is described without `or null`. A formula over such a field is now nullable, so an output schema with no null asks for `coalesce`, and
a generator or logic class can meet null. Edge cases no longer turn a null into 0 or an id, since that would fill half of a missing
record.

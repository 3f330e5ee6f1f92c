# A job that swaps two lists, or two `bytes` fields, passes

Status: fixed in 0.6.0.

**Found by** a model, holding [a job that copies its input](../suspects-schemas.md) to `SELECT *`. Every swap of two single values failed.
A swap of two arrays passed, and so did one of two maps, `bytes`, wider unions or `repeated` fields.

**Cause.** Such an *opaque* field was [filled with samples](empty-collections.md), but was no true field. An output's field of the same
name was therefore `ignored`.

**Fix.** The oracle writes the event's record again, and has Avro's resolving decoder or Protobuf's `DynamicMessage` read the field from it.
So versions, aliases, defaults and null records around it are the libraries' business. A query gets it as a column that it can only
pass on, and a model as a list or a map. Both sides of a comparison are spelled as one text, so that an empty list is not a null and a
map has no order. Between formats that text takes in the usual spellings of bytes, numbers and times.

A field of which the query has no column, or which the model never emits, stays unchecked and is listed, so those jobs pass as before.

A late row, or a row under `stages` that stands for one event, is held to that event's contents in the same way. For that, the records of
such an input carry the event's id through the stages. A window's total has no opaque fields, and [a join's partner](partner-lists-unchecked.md) got its own later.

**Test.** `CopiedAvroContentsTest` and `CopiedProtobufContentsTest` hold the libraries' own copies to a query. `CopiedFieldsIT` has a hosted
job under a query, a model and stages, and `LateContentsTest` has late rows. Its swap of two lists passed before the fix, as the test that was expected to fail.

A Flink SQL job that copies Avro into JSON was run once by hand, with lists, a map, bytes and items of seven types. It passed 4 of 4 trials,
and failed 4 of 4 with a swap. Protobuf's JSON is only imitated in the test, and no table was tried as the output.

**What failed.** Making the fields true ones, with their samples as symbols, was dropped on paper: it would have refused specs whose
versions rename or lack a list. Calcite cannot put a Java type of ours through `CASE`, so the column is `ANY`, and all but a few
operators on it are refused. My reader did not tell the resolving decoder of a null, and a fallback for schemas that do not resolve
turned that error into an expected null. The last fallback now throws. `SchemaPairsTest`, once it compared lists, found that a list which
an older Protobuf version lacks was null and not empty.

**Cost.** `SELECT *` asks for more: a job that changes such a field, or leaves it out of an output with no schema, must say `ignored` or
name its columns. One that changes it in a late row or under `stages` must say `ignored` too. A Protobuf schema with an opaque field is stored with the descriptors that it uses. Samples of times and bytes changed.

# A job that breaks on some values of a list's items passed in every seed

Status: fixed in 0.6.0.

**Found by** a model, testing a Flink job that copies `array<Item>` under `SELECT *`. The job passed when it threw on one symbol of 12,
rounded each item's `double` to a float, or cast each `long` to an int. The same rounding of a single field failed.

**Cause.** An opaque field had [16 samples](empty-collections.md), drawn from its name alone. Their numbers were 1 to 100, and their
doubles were exact as floats. Protobuf had 8, stored with the spec. Their items ascended, and never left an optional field unset.
In both formats, the later fields of a wide item were always null.

**Fix.** Each seed draws 256 samples for a field, and both formats take their values from `SampleValues`. Numbers may be zero, negative
or wide, doubles have more digits than a float, and decimals fill their scale. Strings may be empty or have spaces and capitals. An item
may repeat the one before, or leave a field unset. One sample in eight has room for 400 values. Protobuf's samples are made in the trial,
from the descriptors that the spec keeps.

The comparison between formats relied on the tame values. It took small negative numbers in JSON for bytes, and an empty message for none,
but only in the job's row. It now spells both sides alike.

**What failed.** The first fix failed a right job that copies doubles or decimals into a list of floats or doubles, as its output's schema
demands. An expected item is now rounded to that type, as a single field is. A test expected all 30 symbols of an enum in one seed of 200 events,
and got 29: it takes a few seeds to meet every value. Short strings also set off a check in Avro's own reader, which measures the bytes left for
a list by the reader's items and not by the writer's. A job that reads with such a schema would meet that in production too.

**Test.** `ItemValuesTest`, of which eight tests failed before, and `SchemaValuesTest.eachSeedHasItemsOfItsOwn`.

**Cost and limits.** Records with opaque fields changed, and true values did not. Releases 0.4.0 and 0.5.0 stored no samples. A job that rejects or changes a negative or wide item now
fails a contract that says it copies it. Lists still have up to three items, and an Avro map's keys are numbers. No double is infinite or NaN, and a
Protobuf field with a declared default is always set.

# Suspects in the schemas

Each was tried by a model. A run is four seeds of a hosted Flink SQL job, before the fix and after it.

| Suspect | What was run | Result |
|---|---|---|
| A newest schema that maps a unit has its default skipped for an older one's | `SchemaValuesTest.anOlderDefaultDoesNotStandInForTheNewest`, on 0.5.0 too. No job | It was. The spec is now refused until the version states its default |
| Registry ids are always 1, 2, 3 | A job that copies only the records with the id 1, and one that copies all | [The first passed](bugs/schema-ids-never-change.md). Now it fails 4 of 4, and the other passes |
| Versions in seconds make events late despite `late: 0` | An `OVER` window on seconds and milliseconds, with a disorder of 200 ms | [Inconclusive](bugs/seconds-make-events-late.md). Now it passes |
| The toolkit's `Fields` gives 0 for a decimal or a null default | `UnsupportedFieldsTest`, with and without the refusals. No job | It read them in silence, and now throws |
| `unreadable-by: [old, old]` means the next consumer | `UnknownSymbolTest.aConsumerThatIsListedTwiceIsNotTheNextOne`, with and without the fix. No job | It did, since the consumers' bits were added up. Fixed |
| Epoch seconds in an `int` are refused | A job that turns them into milliseconds | [They were](bugs/int-seconds-refused.md). Now it passes |
| `sum(p * q)` of two fine decimals overflows | That sum, by the minute | [Inconclusive](bugs/decimal-products-overflow.md). Now it passes |
| An Avro `float` that is copied into JSON fails | That copy, against a query | [It failed](bugs/float-copied-into-json.md). Now it passes, as does a job that widens the value |
| An Avro `date` that is copied into JSON fails | The same | The column is a number of days, which a job may as well write. With `DATE_FROM_UNIX_DATE(CAST(d AS INT))` the job passes, and the manual now says so |
| A `time-millis` that is written where the contract has `time-micros` passes | `SchemaRowsTest.aTimeOfDayInAnotherUnitIsMisread`. No job | [It was read](bugs/time-of-day-unit-passes.md), and now is not |
| A job that drops the microseconds of a time passes | `FineTimesTest`. No job | [It does](bugs/dropped-microseconds-pass.md) |
| A JSON input's null is always written, so a job that breaks on a missing field passes | `MissingValuesTest.aJsonVersionWhoseDefaultIsNullLeavesTheFieldOut`. No job | True of `or null` alone. JSON has no schema that says whether producers leave a null out, and such a job is right if they never do, so no trial can decide. A version with a null default leaves it out, and the manual now says so |

## Two wider checks

**The truth against the libraries.** `SchemaPairsTest` passed, but its only defaults were null and Protobuf's zeros. With defaults of
every type, dropped fields, proto2 and negative numbers, it found four bugs within minutes:
[two about nested records](bugs/added-field-in-null-record.md) and [two about defaults](bugs/defaults-misread.md). A property test is
only as good as what it draws. It still draws no unit, and no enum that loses a symbol: Avro reads that as the enum's default, while the
truth keeps the symbol, since the oracle does not know the job's reader schema. Lists and maps were added later, and are compared too.

**A job that copies its input.** `CopiedFieldsIT` decodes and encodes each record with Avro, Protobuf or Jackson, in a hosted Flink job
under a query. For 13, 10 and 8 types, the plain copy passes, while a swap of two fields and a filled null each fail on the first seed.
So do a swap with the key or the event time, and dropping the records with a null. With a generator that gives no null, equal times and equal ids,
13 of JSON's mistakes pass, and the test fails. [A swap of two lists passed](bugs/swapped-lists-pass.md).

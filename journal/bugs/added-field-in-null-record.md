# A field that was added to a nested record kept its default where the record was null

Status: fixed in 0.6.0.

**Found by** a model, which widened `SchemaPairsTest` from defaults of null to defaults of every type. The first schemas that it drew
disagreed with Avro. A right SQL job on such a pair then failed, too.

**Cause.** It came with [null records](optional-field-never-null.md). A record's fields were those that the version writes. One that
only a later version has got its default in every event, but a reader of a null record gets no such field. In Protobuf that is every
field that is added to a nested message, so a right job failed on a very usual change.

**Fix.** A field that a version lacks, and whose default is not null, belongs to the record around it: it is null just when that is
left out. A renamed record is known by its mappings.

The same test then found a sibling. A record with no fields has no column, so a version that had it was taken to lack it, and the
record's default stood in for its new fields' own. Versions are now asked by their schemas' paths.

**Test.** In `SchemaValuesTest`, `aFieldThatWasAddedToARecordHasNoDefaultWhereThatIsNull` and `aRecordWithNoFieldsIsNotMissing`. Both
failed before the fix, as did `SchemaPairsTest`. That passed 1,500 pairs of each format afterwards, and draws 60 in the build.

**Cost and limits.** If the added field is described without `or null`, the record is never null in the older version either.

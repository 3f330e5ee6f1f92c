# A renamed record's alias was neither followed nor refused

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. The oracle took defaults for the older version, so the job that lost its data passed and the
right one failed.

**Cause.** A record's aliases did not reach its columns.

**Fix.** Each column has its path under every alias of the records around it, so the spec is refused with the mapping to write, as for
a plain field.

**Test.** `SchemaValuesTest.aRenamedRecordNeedsAMappingLikeARenamedField`.

**Cost and limits.** Such a spec needs one mapping for each of the record's fields.

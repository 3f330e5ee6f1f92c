# A lost LOWER or TRIM still passed on a key, and in an Avro string

Status: fixed.

**Found by** a model, testing [the first fix](dropped-upper-passes.md). Two scripts passed 12 trials: one grouped by `email` for the query's `LOWER(TRIM(email))`, and one lost `UPPER(TRIM(status))` in a table with an `avro-confluent.schema`.

**Cause.** Keys were all like `email-7`, which neither function changes. And no column of a stated schema was respelled, lest it be an enum.

**Fix.** One key is `Mixed` if a query lowers it, and one has spaces around it if a query trims it. A stated schema's strings are respelled, and its enums are not.
Two keys that differ only in case were dropped, since a right job's table in MySQL would take them for one.

**Left.** [A join that loses its `LOWER`](join-that-loses-its-lower-passes.md).

**Cost.** Such specs draw other events than before.

**Test.** Two cases of `ConditionsTest.aQueryThatIsWrongOnlyWhereAConditionHoldsGivesOtherRows`, and `ScriptTest.ofAStatedSchemaOnlyAnEnumHasNoOtherSpellings`.

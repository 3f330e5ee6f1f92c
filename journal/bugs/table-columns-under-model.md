# A table's columns did not match a model's fields or a query's timestamps

Status: fixed in 0.6.0.

**Found by** a model, testing the connectors. Each was seen once, as a right JDBC job that failed.

**Cause.** Columns were matched loosely only with the fields that the spec lists, and a model or a query lists none. A query
spelled a timestamp as text, where a table's is read as milliseconds.

**Fix.** For an output of `pipeline.tables`, both sides' names are compared without case and underscores, and a query gives
milliseconds. Findings show the names in that form.

**Test.** `TablesTest.aModelsFieldsStandForColumnsWhateverTheCaseAndTheUnderscores` and
`ArithmeticTest.aTimestampForATableIsItsMilliseconds`. I did not run a JDBC job with either.

**Still so:** a Parquet file that is no table must have a model's or a query's exact names, and the query must give `UNIX_MILLIS`.

**Cost.** A query that spelled its timestamps for a table by hand is unaffected.

# A job that cuts microseconds on the way to Parquet or Iceberg passes

Status: fixed in 0.7.0.

Found by a model, reading what [the check of copied times](dropped-microseconds-pass.md) had left out.

**Cause.** The oracle was shown a lake's timestamp as its whole milliseconds, so a cut row and a whole one looked the same. And an output whose contract says only `json` got no execution with such digits.

**Fix.** In that execution, the reader of Parquet gives each timestamp with as many places as its column's unit has, as a database's table does. So a column of milliseconds may cut, and one of microseconds may not.
Iceberg's files go through the same reader.

A spec does not say that an output is a folder of Parquet files. So a `json` output that copies such a time gets the execution if the job's jars hold Parquet's writer. Asking the first execution where its rows went
would be exact, and would spare one execution for a fat jar that has Parquet and writes only to Kafka. It needs one more fact among the observations, for an execution that is meant to go away.

**Test.** `FineTimesInLakesIT`.

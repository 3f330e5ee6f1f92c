# Late rows that are not JSON passed under `format: json`

Status: fixed.

**Found by** a model, trying right jobs and their wrong twins. The job wrote `toString()` of each late row.

**Cause.** An output that only copies took each unreadable row for one with no columns, since its format may be a mere default. The spec did not keep whether it was stated.

**Fix.** It does now, and a row that cannot be read in a stated format is malformed. With no format stated, lines of text still pass.

**Cost.** Such a spec has one more stored field. Specs that were stored earlier are judged as before.

**Test.** `StageFormulasTest.aCopyMustBeInTheFormatThatItsOutputStates`: late, filtered and deduplicated rows, in JSON and Confluent's frame.

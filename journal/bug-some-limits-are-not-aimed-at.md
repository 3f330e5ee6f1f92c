# A wrong limit passes behind a top-N of all keys, or past a lookup's 16th row

Status: open.

Found by a model, reading the code. In both places a query with `>=` for `>` gives the same rows.

**Cause.** A query's sketch [follows a rank](bug-boundary-behind-a-top-n-passes.md) only if it is a `ROW_NUMBER` by key, in a query with no window. It has only the first 16 rows of a table to look up. The boundary then counts as met by other rows.

**Why it is open.** No fix has been tried. A top-N of all keys has one foremost row for all of its boundaries. A table's rows are one nested formula, which is compiled once for all seeds.

**Test.** `ConditionsTest.noRowIsOnALimitBehindATopNOfAllKeys_orPastALookupsFirstRows`.

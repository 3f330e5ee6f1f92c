# A wrong limit passes behind a top-N of all keys, or past a lookup's 16th row

Status: open.

Found by a model, reading the code. In both places a query with `>=` for `>` gives the same rows.

**Cause.** A query's sketch [follows a rank](bug-boundary-behind-a-top-n-passes.md) only if it is a `ROW_NUMBER` by key, in a query with no window. It has only the first 16 rows of a table to look up. The boundary then counts as met by other rows.

**What was tried for a top-N.** Each of the N foremost rows got a window of its own in the aiming, so that each could serve another boundary. That told `>=` from `>` in four of five queries, but not where the rank went by a computed column.
It does nothing for a limit on the ranked number itself, or for a rank of totals. It was not tried on whole jobs, and was not kept.

**What was tried for a lookup.** A table's rows are one nested formula, which is compiled once for all seeds, so a seed cannot choose them. Instead up to 16 more rows were sketched: those that compare otherwise with the query's constants, or have a new value in a column of few values.
With 100 rows, none of four wrong queries was told apart. A guess: `QueryNeeds` did not choose its keys by those constants, and the aiming takes a record on the limit even where the rest of the filter drops it.

**Test.** `ConditionsTest.noRowIsOnALimitBehindATopNOfAllKeys_orPastALookupsFirstRows`.

# A wrong limit passes behind some ranks of all keys, or past a lookup's 16th row

Status: fixed.

Found by a model, reading the code. In both places a query with `>=` for `>` gives the same rows.

**Cause.** A query's sketch [follows a rank](boundary-behind-a-top-n-passes.md) only if it is a `ROW_NUMBER`, in a query with no window. It has only the first 16 rows of a table to look up. The boundary then counts as met by other rows.

**What is left of a top-N of all keys.** One by a column of distinct numbers [is followed](limit-behind-a-top-n-of-all-keys-passes.md). `>=` still gives the same rows where the rank goes by a computed column, by the time with N over 1, by a total, or by a column with ties that a second one breaks. So it does where the limit is on the ranked number itself.

**What was tried for a lookup.** A table's rows are one nested formula, which is compiled once for all seeds, so a seed cannot choose them. Instead up to 16 more rows were sketched: those that compare otherwise with the query's constants, or have a new value in a column of few values.
With 100 rows, none of four wrong queries was told apart. A guess: `QueryNeeds` did not choose its keys by those constants, and the aiming takes a record on the limit even where the rest of the filter drops it.

**Fix.** That mistake is one of [the contract's mutants](../mutants-measure-values.md), and each run plays a scene that shows it.

**Test.** `QueryMutantsTest.aSceneShowsTheMistake`, `QueryMutantsTest.aSceneIsOnALimitPastALookupsFirstRows`.

# A right chain failed once its writer dropped a column that nobody used

Status: fixed.

Found by a model, testing recorded inputs and chains. Each trial ended with `malformed-output`, though neither the reader's script nor its query named the column. 0.7.0 passed.

**Cause.** Two fixes met. One searched a query's text for a field's name, and the other appended a comment that names every column.
The `WITH` that a table with a `DATE` or a computed time gets names them all too.

**Fix.** `NamingText` leaves out comments, and the columns that such a `WITH` only hands on. A selected `ROW` uses all its fields.
The search now also covers an input's key and time, and an output's `let`, `filter`, key and headers.

**Dropped.** Asking the query's plan. That is exact, but the logs would then depend on Calcite, and formulas would still need the search.

**Test.** `UsedFieldsTest`, and the queries with comments in `LinkTest`.

# An upsert of several rows failed, with an error that PostgreSQL does not give

Status: fixed in 0.6.0.

**Found by** a model, testing the JDBC sinks against PostgreSQL 15.

**How it showed.** `INSERT ... VALUES (...), (...) ON CONFLICT (key)` crash-looped in 4 of 4 trials: "INSERT has not as many expressions as target columns".

**Cause.** The translation into `MERGE` took all the rows of values for one.

**Fix.** Each row is a `MERGE` of its own, and they run in turn, as on PostgreSQL. One `MERGE` for all would not let `DO NOTHING` skip a row that the statement has just inserted.
Under `DO UPDATE`, meeting such a row is error 21000. The rows share one prepared statement, since a sink that batches by hand has a text for each size of batch.

Two siblings: only the first row's parameters were held to their columns' types, so text for a number in the second passed. And the day's fix for [equal rows](equal-rows-overwritten-pass.md)
did not notice a statement that adds some of its rows and not others, so it would have failed such a sink for its equal events.

**Test.** `PostgresDriverFidelityTest.anUpsertTakesSeveralRowsInTurn_butUpdatesNoneTwice` and `eachRowOfValuesHasItsTypes`, against PostgreSQL 15, and `TableContentsTest.itIsToldIfOneOfAStatementsRowsIsNotAdded`. All their cases failed before the fix.

**Cost.** None.

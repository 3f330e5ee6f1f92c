# A query that cast a time to `TIMESTAMP(6)` let a job cut its microseconds

Status: fixed in 0.6.0.

Found by a model, testing [the check of copied times](dropped-microseconds-pass.md).

**Cause.** The plan drops a cast to `TIMESTAMP(3)`, so the casts were read from the query's text, by the names inside them. Any precision counted, and so did a cast in a `WHERE`.

**Fix.** The query is planned once more with each cast to `TIMESTAMP(3)` made coarser, so that the plan keeps it. Only one on the way to a column then allows that column's cut.

**Test.** `SelectedTimesTest`, whose last three queries failed before.

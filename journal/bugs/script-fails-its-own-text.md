# A script can fail against its own text

Status: fixed in 0.10.0.

**Found by** a model, testing the connectors.

**How it showed.** A script keeps the rows whose ratio of two doubles is above or below 1, and its contract is the same query. Trials draw 0 / 0. Flink keeps that row, the query drops it, and the right job fails.

**Cause.** `FloatConditions` follows only some of the planner's rewrites of comparisons that can meet NaN, and refuses none.

**Fix.** The query stops if a NaN reaches a filter or a join whose comparisons of it Flink may merge into ranges. The trial is then inconclusive, and the reason names the cure. Refusing such a query outright would have hit all those that never meet a NaN.

**What is left.** The same comparisons in a `CASE`, and the negation of a comparison that an earlier step has made, are not noticed.

**Test.** `ArithmeticTest.aQueryStopsAtANaNIfFlinkMayMergeItsComparisons`.

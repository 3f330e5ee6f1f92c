# A query truncated where Flink rounds

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of earlier rounds. `CAST(cents * 0.019 AS DECIMAL(10, 2))` on both sides failed a right
SQL job.

**Cause.** Calcite's casts truncate, and its quotients have 16 digits.

**Fix.** Casts to decimals, quotients and averages of decimals, casts of decimals and timestamps to text, and `SUBSTRING` are
computed as Flink does.

**Test.** `ArithmeticTest`, and a query in `QueryIT.flinkAndTheQueryAgree` that runs on Flink's planner too. That one found a
difference that I had not foreseen: Calcite writes 0.67 as `.67`. Averages were held only to the rule as I know it, and not to a
run of Flink.

**Cost.** A quotient of decimals has fewer digits than before. Divide by `7e0` for a double. Other functions are still Calcite's.

# A query computed something else than Flink

Status: fixed in 0.7.0.

**Found by** models that used the release as a team would, and then by [the generated test](../a-query-means-what-flink-means.md), which found the rows marked *.
Each failed a right job, or refused it. Most could also pass a job that had the same mistake as the query.

| In a query | It gave | Cause |
|---|---|---|
| `ASOF JOIN ... MATCH_CONDITION t.ts >= r.ts` | The oldest row | Calcite takes the direction from the operator, whichever side comes first. Our rewriting never saw the join either, as Calcite's shuttle passes it by |
| `CAST(t AS TIMESTAMP)`, and * `CAST(x AS DECIMAL)` | No milliseconds; 38 digits | Calcite's default precisions |
| `cents / 3600000.0` | 6 digits, where Flink has 9 | A `BIGINT` counted as 38 digits |
| `TIME(3)`, `TIMESTAMP(6)` or a `FLOAT` as text; `SUBSTR(s, -9)` | Other texts | Calcite's and BigQuery's rules |
| `PARTITION BY` two nested fields | "Error while preparing plan" | Calcite writes columns' names into Java. Its cause was a suppressed exception, which is now the message |
| `FORMAT_TIMESTAMP`, and * `%E3S` in it | A refusal; no seconds | Calcite's |
| * `WHERE COALESCE(x, y) > -1` | Rows in which x is null, as if it were 0 | Calcite takes its own cast to `NOT NULL` for the test that guards it |
| * `COUNT(DISTINCT x) OVER` | `COUNT(x)` | Calcite overlooks the word |
| * `FIRST_VALUE`, `LAST_VALUE` | Nulls, which Flink skips | The standard's rule |
| * `WHERE n <> 0 AND x / n > 1` | A division by zero | Calcite computes both terms |
| * `CAST(99.995 AS DECIMAL(12, 2))`, `CAST(0 AS BOOLEAN)` | 99.99, true | Calcite folds a constant before our rewriting |
| * `TIMESTAMPDIFF(MONTH, ...)` at a month's end; `VARCHAR(3)` of an emoji; `IF` of decimals; `SIN` of an infinity | Other values, or a failure | Calcite's rules |

**Fix.** Each is computed as in Flink. `VAR_SAMP` of integers is refused, as is all that the test does not cover.

**Tests.** `AgreesWithFlinkTest`, `AcceptanceTest` and `ProgramTest`.

**Changed test.** `AVG` of integers whose sum passes 64 bits stopped the query, and is now exact. `ArithmeticTest` demanded the stop, and now demands the exact value.

# A query on each Flink

**Problem.** [Each form](a-query-means-what-flink-means.md) was held to Flink 2.3, but scripts are also planned by 1.20, 2.1 and 2.2.
We ran the same generated comparison, with seed 1, on a MiniCluster of each. Fifteen `LIKE` patterns were tried beside it.

```sh
./mvnw -pl trial/query -am test -Dtest=AgreesWithFlinkTest -Dflink.version=2.1.1
```

Since 0.9.0 that command holds the release's own meaning to it. CI runs it on 2.3 only.

| Difference from 2.3 | Releases | What a script's query does |
|---|---|---|
| Each `TIME` is typed `TIME(0)`, and its text has no fraction | 1.20, 2.1, 2.2 | Follows the release |
| A cast to `TIME` keeps all milliseconds | 1.20, 2.1 | Follows the release |
| A cast to `TIME` keeps none | 2.2 | Follows the release |
| In `LIKE` a backslash escapes, unless the pattern is a constant with no `_` | 2.1 | Follows the release |
| `LIKE ''` matches every text | 1.20, 2.1 | Is refused |
| `VAR_*` and `STDDEV*` with a `FILTER` give other values | 1.20 | Is refused |
| A cast to `TIME` of a constant with a fraction is folded otherwise than it runs | 1.20, 2.1 | Is refused, also on 2.2 |
| `IF` keeps the fraction of its second `TIME` | 2.1 | Is refused before 2.3, if the first is a constant |
| `CAST(CAST(1.005 AS FLOAT) AS DOUBLE)` is 1.005 | 1.20 | Is refused |
| `QUALIFY`, `STARTSWITH`, `ENDSWITH` and some decimals' `%` are rejected | 1.20 | No script can use them |

**Why not follow all.** A user of 2.1 may rely on its backslash. Nobody means `LIKE ''` to match all: that job writes wrong rows in production, and should fail.
Until 0.9.0 the query kept SQL's meaning there, and failed the script against its own text with no word of why. The refusal names the release's fault and another spelling.

A job that has its SQL in a jar got the meaning of 2.3 on any release. The host now says whether it has a planner, and of which release.

## Two compounds that were blamed on old releases

Each had shown once among 400 drawn compounds, on one release, and we took them for faults of 1.20 and 2.2. That was a wrong guess. Seventy hand-written queries around them differed alike on all four releases, so the faults were ours.

| Difference | Cause | Now |
|---|---|---|
| `CASE WHEN c THEN 99.995 ELSE d END`, where `d` is a `DECIMAL(38, 0)`, gave 99 for Flink's 100. So did `IF`, `COALESCE`, `IFNULL` and `GREATEST` | Calcite cuts a constant that it casts | `RoundingBuilder` rounds it |
| `WHERE NOT (x > 1)` and `x NOT BETWEEN 1 AND 5` kept a NaN that Flink drops | Flink's planner turns the comparison round | `FloatConditions` simplifies such a condition by the same rules |
| `FLOOR(ts TO WEEK)` before 1970 | Flink divides towards zero | The query stops, as for a month |

Four of the seventy still differ, on every release. With a NaN, Flink keeps the row under `x > 1 OR x <= 1` and `x > 1 OR x < 1`, and drops it under `x > 1.5 AND x <> 7.5`, and under `NOT f` where an earlier step computed `f`. A fifth is the sign of `-0.0 + 0e0`.
Following those means having Flink's whole planner. Stopping on every NaN that meets a comparison would leave right jobs with `a / b > 1` without a verdict, since trials draw zeros. So the manual states them as a limit.

With these changes, seed 1 of the comparison agrees on 1.20, 2.2 and 2.3. On 2.1 it drew one compound that differs: a `CONCAT_WS` of an `RPAD` that cuts an emoji in two.
The two texts print alike, so they differ in what stands for the half letter. It was not traced, and may not be particular to 2.1.

## Scripts against their own text, in 0.8.0

- All 300 scripts that `OwnQueryIT` draws with `-Dscripts=300` passed, 75 on each planner, in two trials of 600 events. They cover arithmetic and casts on drawn types, and no joins or windows.
- Nexmark's q0 to q5, q7 to q11 and q15 to q22 passed on 0.7.0 and on 0.8.0, on the Kafka DDL, which was also their `contract.ddl`. That run was scaled down to four trials of 4,000 events, and trusted the replaced sink and lost watermarks.
  q14 needs a function's jar, and was not run. Neither were the four that [never had a verdict](flink-sql-as-a-query.md) under a query.

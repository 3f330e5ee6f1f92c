# A query on each Flink

**Problem.** [Each form](a-query-means-what-flink-means.md) was held to Flink 2.3, but scripts are also planned by 1.20, 2.1 and 2.2.
We ran the same generated comparison, with seed 1, on a MiniCluster of each. Fifteen `LIKE` patterns were tried beside it.

```sh
./mvnw -pl trial/query -am test -Dtest=AgreesWithFlinkTest -Dflink.version=2.1.1
```

That command compares the newest meaning, so on an older release it fails, and lists the differences. CI runs it on 2.3 only.

| Difference from 2.3 | Releases | What a script's query does |
|---|---|---|
| Each `TIME` is typed `TIME(0)`, and its text has no fraction | 1.20, 2.1, 2.2 | Follows the release |
| A cast to `TIME` keeps all milliseconds | 1.20, 2.1 | Follows the release |
| A cast to `TIME` keeps none | 2.2 | Follows the release |
| In `LIKE` a backslash escapes, unless the pattern is a constant with no `_` | 2.1 | Follows the release |
| `LIKE ''` matches every text | 1.20, 2.1 | Keeps SQL's meaning |
| `VAR_*` and `STDDEV*` with a `FILTER` give other values | 1.20 | Keeps SQL's meaning |
| `IF(TRUE, 99.995, CEIL(d))` on a `DECIMAL(38, 6)` gives 100 for 99 | 1.20 | Keeps that of 2.3 |
| A filter with NaN `NOT BETWEEN` two numbers drops its row | 2.2 | Keeps that of 2.3 |
| `QUALIFY`, `STARTSWITH`, `ENDSWITH` and some decimals' `%` are rejected | 1.20 | No script can use them |

**Why not follow all.** A user of 2.1 may rely on its backslash. Nobody means `LIKE ''` to match all: that job writes wrong rows in production, and should fail.
The two cases that keep the meaning of 2.3 each showed once among 400 drawn compounds, and were not traced. A right script with one may fail.

A job that has its SQL in a jar gets the meaning of 2.3 on any release.

## Scripts against their own text, in 0.8.0

- All 300 scripts that `OwnQueryIT` draws with `-Dscripts=300` passed, 75 on each planner, in two trials of 600 events. They cover arithmetic and casts on drawn types, and no joins or windows.
- Nexmark's q0 to q5, q7 to q11 and q15 to q22 passed on 0.7.0 and on 0.8.0, on the Kafka DDL, which was also their `contract.ddl`. That run was scaled down to four trials of 4,000 events, and trusted the replaced sink and lost watermarks.
  q14 needs a function's jar, and was not run. Neither were the four that [never had a verdict](flink-sql-as-a-query.md) under a query.

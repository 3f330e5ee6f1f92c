# Taking Flink's SQL as a query

## The problem

A query refused temporal joins, sessions, `GROUP BY TUMBLE`, `bid.price` and the job's functions. So none of Nexmark's queries could state what its own job must write.

## Choices

| For | Chosen | Instead of |
|---|---|---|
| Window groups, `SESSION`, `window_time` | Rewrite the parsed text to table functions | Flink's own parser, which needs Flink's own copy of Calcite |
| `FOR SYSTEM_TIME AS OF` | A mark in the join's condition, which becomes an as-of join with the table's versions | Calcite's snapshots, which are for tables and not for views |
| A script's views, computed columns and functions | The query spells them out | Borrowing them from the script. That was built first, and a wrong view then passed |
| The job's functions | Run that query in the job's sandbox | Calling them outside, where a clock or a hash would not replay |

A filter on a versioned table must not go below the join, or an older version matches. So only the primary key finds the version.

## What the generated test found

Two events that are exactly a gap apart share a session, unless the watermark is 1 ms before the later one when that arrives. Then the first session has fired, though nothing is late. The test's watermark was 1 ms behind, and 6 of 12 samples differed.
The query merges them. A job that parts them is treated as one that breaks a tie another way.

## Nexmark

Each `INSERT` was its own job's query, unchanged, on the Kafka DDL, with Nexmark's three views in a `WITH`: six seeds of 4,000 events. The specs trusted the replaced sink, lost watermarks and upstream transactions, and left out zombies.

| Queries | Result |
|---|---|
| q0 to q5, q7, q8, q10, q11, q14 to q18, q20 to q22 | 18 pass all six. q8 has only 0 to 4 rows |
| q19 | Five pass. One fails, also without a query, and passes on RocksDB: a row that ties is in the top 10 twice after a restore. That is [a race in Flink](top-n-race-in-flink.md), which a MiniCluster shows too |
| q9 | One passes. Five are inconclusive, since generated auctions share ids and so rows tie |
| q12, q13 | Refused: they need processing time |
| q6, q23 | Refused: q6 names a column before it exists, and Flink 2.3 cannot parse q23 either |

At 2 million events q5, q11, q15 and q17 passed one cold trial each, in 89, 50, 46 and 50 CPU-s. The job took 32 to 39 of those, and the query of q5, q11 and q17 took 1 to 4.
q5 also spent 7 s aiming and 28 s collecting garbage, probably because its second group was drawn as one window over the whole trial. That is mended, and was not timed again.

q21 first passed with no row, as no `channel` was `apple`. [Such texts are now drawn](bugs/unaimed-threshold-passes.md).

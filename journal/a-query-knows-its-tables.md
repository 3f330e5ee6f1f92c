# A query knows its script's tables

**Problem.** [Each form](a-query-means-what-flink-means.md) agreed with Flink on equal types, but a query's tables did not have the script's types, order or zone.
Right scripts failed their own text.

| Option | Why not, or why |
|---|---|
| Cast each column in a `WITH` | A cast hides the event time from the rule for closed windows, and gives the aiming of events a step more to solve |
| A declared type on each `Field` | It changes the stored contract's format, for something that only queries read |
| Read the script again in each trial | A stored query would need its script, and tables would be matched to inputs twice |
| **A last comment in the stored query, with the types** | Chosen. `Declared` writes and reads it, and every parser skips it |

**Integers stay `BIGINT`.** With `INT` columns, the query would overflow wherever a wrong job wraps around, and that job would be inconclusive instead of failed.
But Flink counts an integer's digits in a decimal's arithmetic. So the query is validated a second time with the declared integers, and each decimal
result takes its type from there. That pass already existed for products.

**A type counts only if it holds the spec's values.** Otherwise a script without `contract.ddl` could narrow a column, and the query would follow.

**A `FLOAT` has 32 bits unless the output has a `tolerance`.** Sums of floats are refused, as they depend on the order of events. With a tolerance such a query
passed before, and must go on passing.

**The test** is `OwnQueryIT`. It draws types and compound expressions, casts each to text so that the scale shows, and runs the script against its own `INSERT`
on the planners of 1.20, 2.1, 2.2 and 2.3. It refuted one guess at once: a `TIMESTAMP(0)` with a watermark has three digits in Flink.

**Cost.** The stored text of each script's query changes, so its contract differs from the one that 0.7.0 stored for the same spec.

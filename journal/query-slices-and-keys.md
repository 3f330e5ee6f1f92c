# A query by slices and by keys

## The problem

A query was 23% of a full-size trial of `best-sellers`, and about a fifth of `shipping`. It gave each row to each of its windows, made an object for each key that it looked up, and wrote every row of a top-N to a tape.
So a seed with many pairs cost it a minute, and a daily `CUMULATE` as much for 100,000 events.

All figures are CPU-seconds of the queries and their witnesses alone, with the collector, at 2 million events and 50,000 keys unless they say otherwise. They are means of one to eleven seeds after a first.
Old and new ran at about the same time on a machine with more busy threads than cores, where two runs of one build differ by up to a fifth. Every seed that both builds ran gave the same rows.

| | Before | After |
|---|---|---|
| `best-sellers` | 14.1 | 3.5 |
| The same with 1,000 keys, which gives some 50 million pairs | 70.8 | 9.3 |
| `desk-pnl`, both queries | 14.6 | 6.9 |
| `shipping` | 4.6 | 3.2 |
| `flink-sql/query` | 1.06 | 0.88 |
| A daily distinct count by `CUMULATE`, each minute, 100,000 events | 63.9 | 0.17 |

In profiles of whole trials, the query's share of `best-sellers` fell from 23% to 8.5%.

## What each change gave

| Change | Measured on | Before | After |
|---|---|---|---|
| Slices, keys that are looked up in their rows, sums in a `long`, a top-N on the heap, and numbers for recurring strings. These were not timed apart | A lighter `best-sellers`, whose join reaches 10 s | 5.75 | 3.27 |
| A `DISTINCT` spills by its input's key (below) | The same | 3.59 | 2.00 |
| A join keeps a million objects on the heap, and not 131,072 rows; a table's row is copied once | `best-sellers` | 4.4 | 3.3 |
| Projections that only pick columns are merged, and a step with one reader calls it directly | 50 million pairs | 11.8 | 9.3 |
| A search for a row beyond a rank ends at the first; ids stay out of the caches of strings | `desk-pnl` | 12.7 | 6.9 |

**Slices.** The plan under a `GROUP BY` of overlapping windows is run over tumbling slices, and its rows are totalled into *parts*. The windows then pass over each key's parts, with the code that `OVER` already had for a moving frame.
The terms of a distinct total join the parts' key, so no total needs a way to merge. The same parts let an ordinary `GROUP BY` spill one row for each group's burst of rows.

## How a `DISTINCT` spills

Two million distinct rows do not fit, so they go to 256 buckets. The order in which they come back decides whether the join and the totals after them find their state in the cache. These four ran side by side.

| Design | CPU-s | Commit |
|---|---|---|
| By the hash of all columns, while the first 131,072 groups stay on the heap | 3.59 | As before |
| The same, but those groups go to the buckets too, so that no row looks for them | 3.01 | Kept, if groups get under two rows each |
| And buckets by time, so that later steps see half a minute together | 2.77 | "Spill a DISTINCT by its time, and its first groups too" |
| **And buckets by the input's key** | **2.00** | "Spill a DISTINCT by its input's key, and not by its time" |

**The wrong guess** was time. It keeps few parts open, but each half minute still looks up thousands of keys in the join. By key, the join's table, the parts and the strings are all a 256th of their size.
That is also why watermarks inside the engine, to free state as event time passes, were not built. They would save the tapes, about a quarter of what is left, and lose this.

The first version of the key map kept its width after one hot bucket, and cleared all of it for each of the others.

## The input's times

`DateTimeFormatter` wrote each `TIMESTAMP` of a JSON input. `TimeTexts` has it write two times of a minute, and copies that text with other digits. Writing the input's texts fell from 4.3% of `best-sellers` to 0.9%, and no digest changed.

## What stands in the way

- What is left of the engine is flat, and waits for memory: a row's key is a string, whose hash and whose place in a table are two misses for a rare key.
- Flink's JSON format spends 9% of `best-sellers` parsing timestamps. It is the job's format, so it stays. Planning is about 1%, so it was left alone.
- `LISTAGG`, variances and `ARG_MAX` still take each row once for each window. So do totals whose terms read the window's bounds.
- Each pair of a join is still made, even if no column of the partner is read.
- No limit follows the heap, so that rows come in one order everywhere. Blocks beyond 64 MiB go to the file, which was about 1% of `desk-pnl`'s queries.

# Running a query: Calcite's expressions, in steps of our own

## The problem

`desk-pnl` with its query ran out of a 3 GiB heap at 2 million events, and Nexmark's q5 spent 82 CPU-s collecting garbage. Calcite's own steps hold whole tables on the heap.
They also try every pair of a key in an interval join or an as-of join, so ten times the events cost a hundred times as much.

## Options

| | Calcite's steps | DuckDB 2.0.0 | **Our steps, Calcite's expressions** |
|---|---|---|---|
| Samples of the generated forms that get Flink's values | All | 261 of 352 | All |
| Added to the release | | 77 MiB, with native code | Nothing |
| Spills | No | Yes | Yes |

DuckDB got a quarter of the forms as they are written, with integer division and nulls first, and its types were ignored. It refused 32, and gave other values for 59, among them `GREATEST`, `SUBSTRING` and `EXTRACT(DOW)`.
A translation could mend many of those, at the price of a second dialect to hold to Flink. It could not call a job's functions as simply. `DuckDbComparison` is in commit `608b93a0`.

| CPU-s, with making the events | Calcite's steps, 3 GiB | DuckDB, 128 + 256 MiB | Ours, 384 MiB | Ours, ten times the events |
|---|---|---|---|---|
| `TUMBLE`, sums of decimal products | 5.0 | 1.5 | 3.2 | 20 |
| `HOP` of five panes, top 10 | 28.8 | 3.5 | 6.8 | 125 |
| Deduplication | 2.1 | 1.3 | 0.8 | 16 |
| As-of join | 5.8 | 2.4 | 1.4 | 11 |
| Interval join of 1 s, with few pairs | 7.3 | 1.2 | 0.9 | 11 |

Those are single runs on a busy machine, after one of 100,000 events, so the JVM's figures hold much compiling. There were 2 million events, 10 ms apart, with 50,000 string keys. All three gave the same totals.
The last column ran in the same heap, while tests shared its cores. `HOP` and deduplication then cost 18 and 20 times as much, and not the 13 that was the aim. Why was not profiled.

DuckDB groups twice as fast. That is one to three seconds of a trial whose job takes 15 to 30, so the dialect decided.

## How it works

- **One mechanism spills.** A step that needs all rows of a key writes them to 256 tapes by a hash, and reads one back at a time. The first 64 MiB of blocks stay on the heap. No limit follows the heap, so rows come in the same order everywhere.
- **A join sorts a key's right rows by its first bound, and halves.** Whether a second bound, such as `b.ts + INTERVAL '1' MINUTE`, is in order too is seen in the data. That needs no algebra.
- **`ROW_NUMBER() = 1` over a join is an as-of join in other words.** Each left row then gets only its nearest partners, so `desk-pnl` needs no rewriting.
- **Only the columns that are read get values.** Rows keep their width, so no plan is trimmed.

## What each change gave

| CPU-s of a warm trial at full size, two seeds, busy machine | Before | After |
|---|---|---|
| `flink-sql/query.yaml`: aiming, by sampling keys | 10 | under 0.3 |
| `desk-pnl`, both queries with `ROW_NUMBER` | out of heap | 6.4 |
| `desk-pnl`, both queries with `ASOF JOIN` | 11 | not timed |

**The wrong guess** was that the example's query was slow. Its profile had the aiming instead: `GROUP BY card` is one window over the whole trial, so the search held some 500,000 events, and did so twice. Where every window keeps to one key, a slice now takes 30,000.

Whole trials went from 38 to 27 CPU-s for the example, and to 35 for `desk-pnl`. The rest is the job, the host and the reading of 4 million written rows.

## Left

- One partition of an `OVER` that is no top-N, one key's sessions or partners, and one group's distinct values must fit on the heap.
- Two outputs that share a `WITH` compute it twice, and a seed is aimed twice.
- The aiming misses `MAX` of a window's sums. Such a run is inconclusive.

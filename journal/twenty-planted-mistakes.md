# Twenty planted mistakes

A model that wrote none of `explain`, and read only its page of the manual, planted 20 mistakes in three jobs of its own. Each job has a query as its contract, and trials of 1,500 events.
The jobs are a window over a filter and a map, a deduplication before a running balance, and a SQL script. Each right job passed its two trials.

## Counts

| | The goal | Measured |
|---|---|---|
| The right operator | 16 | 15 |
| A wrong operator | 0 | 1 |
| Two operators, of which one is right | | 2 |
| No operator | | 2 |
| The faulty line is among the first three | 12 | 15 |

The machine had three or four runnable threads for each core. Twelve mistakes first ran with `--seconds 200`, which gives the search 15 s, and the other eight with the default.
That gave 12 right operators, 3 wrong ones, and 13 lines. The five of those twelve that had missed ran again with the default, on a build of ten minutes later, and three were then right. The table has those second results.
So the answer depends on how far the search gets in its time. Where it ran out, the fallback named a wrong operator, and the result did not say that it had run out.

## Each mistake

| Mistake | Operator | Line |
|---|---|---|
| `"test"` for `"TEST"` in a filter | Right, the second time | First |
| `+` for `*` in a map | Right the second time, and wrong the first | First |
| `Math.abs` for a minus | Two | No |
| The maximum of the running total, and not of the amount | None | No |
| `=` for `+=` in an aggregate | None | No |
| A window's end for its start | Right | First |
| `>` for `>=` after a window | Right | First |
| A maximum that starts at 0 | Two | No |
| A deduplication that never writes its state | Right the second time, and wrong the first | First |
| Seen ids in a field | Right | First |
| The old balance is written back | **Wrong:** the map before it | No |
| Balances in a field | Right | First |
| Rounding for cutting | Right | First |
| `>` for `>=` in a map | Right | First |
| In SQL: `>=` for `>`, swapped branches of a `CASE`, a missing `DISTINCT`, `OR` for `AND`, an extra term in `HAVING`, a wrong column | All six right | All six first |

## What the misses share

- The fallback follows the wrong row's number back to where it first appears. A balance that has lost its past equals the last amount, which the map before it computed rightly.
- A filter behind a window ranks first in each failure of that window. The passing cases are too small to get through it, so it is the line that tells them apart.
- The two mistakes with state in a field name that field's line, and yet have the cause `unknown`.

The fallback was then deleted, and the search was given more kinds of change. The five misses ran again, and each now has its operator, and its line first.
That fix was made with these five in view, so the counts above remain the estimate for other mistakes. The other fifteen did not run again.

## The log, and state that grows

A replay's log had 307 lines of the job's own, each with its time, task and attempt. The digests equalled those of a replay with no log.
An incremental build had kept an old jar of SLF4J's silent binding, and the log was then empty. A clean build has no such jar.
The set of seen ids was listed as growing, and 20 balances were not. With 1,000 keys the balances were too, since new keys still came at the trial's end, which the manual warns of.

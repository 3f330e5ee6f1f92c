# Executing a trial again, where the first judgement rests on too little

**Problem.** Any doubt about lineage withdrew every finding but three kinds. Behind a `keyBy`, a sink's writer counted as a keyed
function, and its committables as rows with no record, so nearly every failure was inconclusive. A sink built from operators did
the same, and one that buffers stopped the trial. Separately, three findings said untrue things, because the oracle names a
wrong row at once, from a model that has forgotten old windows and does not yet have the next checkpoint.

Both have one shape: what the oracle needed to know came later than its decision. A trial is a pure function, so it can be
executed again with that knowledge (`Hindsight`). A right job with an ordinary sink never pays for it.

## Options for rows whose lineage is lost

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| Give a buffer's rows the lineages of its records, in order | Wrong for a sink that filters, sorts or keeps the last row of a key, and wrong silently. It also needs a hook on the input of each operator that might be a sink |
| Run two oracles in every trial, by lineage and by values | Doubles the oracle's cost for all jobs, and the check by values has no fast path |
| Judge by values alone | Misses `dedup-by-value`, where no value changes |
| **Judge by values, and require that the window fired with the total's lineage** | Chosen. Lineage is known up to the window's output, whatever happens after it |

The set of firings needs no history: a surviving row's total was fired in the surviving history, and the firings of rolled-back
ones only make the set larger. It is kept only in the second execution.

A gap before the window or the join is different. The model itself is then built from wrong arrivals, so only findings that need no
model stand.

The price is that every trial of a job with a buffering sink is executed twice. The first execution could stop at the first gap, but
a replay records the first, and a gap that shows later can change what the second must know. A large trial [now learns of the gap from a small execution](sizes-of-added-executions.md).

## Findings that were untrue

| Finding | Why | Now |
|---|---|---|
| `window-reopened` for a duplicate | It was enough that some event had missed the window | The row must have the lineage of events that missed it, or without lineage their values |
| `lost`, "no such row", for a row that is there | With unaligned barriers the row was committed before the model had its events. It was rejected, and later owed | Rejected rows are tried again for three checkpoints. If one fits, the second execution calls it `early-result` |
| "committed long before" | The window was forgotten, so `duplicate` was a guess | A guess is shown only until a proven duplicate replaces it. If none does, the second execution forgets nothing |

Waiting with every wrong row in the first execution would have been simpler, but a trial that then hangs must still fail.

## A wrong guess

We expected that a sink built from operators needed only the doubt lifted. But its committer was no sink to the planner, so no fault was
aimed at it: `gap-loss` and `gap-duplicate` were caught in 0 of 12 trials each, against 6 and 8 behind a plain sink. An operator with no
successor now counts as a sink, for the faults and for lineage.

## Measured

All on `flink-risk` with the store's sink, and scaled down.

| Sink | Planted bugs caught with their finding, at 6,000 or 20,000 events | The right job, at 4,000 events |
|---|---|---|
| After a `keyBy` | 18 of 18 | 171 trials, none failed |
| Built from operators | 18 of 18 | 755 trials, none failed |
| Buffering until the barrier | 18 of 18 | 2,000 of 2,000 passed |

`shared-transactional-prefix` needs Kafka's sink, so in the last two rows it does not run behind the sink that is named.
Judged by values, `default-lost` also reports `duplicate` and `lost`: an update that adds nothing looks like the row before it.

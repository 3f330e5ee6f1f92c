# Rows in a wrong order pass where the contract predicts none

Status: fixed in 0.7.0.

**Found by** a model, while it built [the check of order](key-order-broken-passes.md), and by another that tested it.

**How it showed.** A job calls `shuffle()`, and then `keyBy` before a keyed sink. Under `compare` or a query it passed. So did unordered asynchronous I/O, and
[a needless delete](update-written-as-delete-passes.md). Under any contract a `rebalance()` before the last stage passed.

**Cause.** The ledger could hold rows only to a history that the contract predicts. A query gives a set of last rows, a run without faults has the job's own mistake, and stages and models are fed in the order of arrival.

**Fix.** `ledger/MadeOrder` takes the order from the job. Each source record, and each row of a keyed operator, gets a `Place`: a lane, a rank, and the place of the record that caused it.
The host carries it through channels and lookups. At the topic, a record key's rows of one lane must have rising ranks, and so must their causes. The rule keeps 32,768 recent lanes,
since records that overtake each other lie close together. Places are not in the trace, so no digest changes.

The hard part is how far back an order is owed.

| Option | Why not, or why |
|---|---|
| Fail the graph: any `rebalance()` on the way | It fails a job that rebalances before a window, or whose record keys are all distinct |
| Only the last keyed operator's order | It passes `rebalance().keyBy().process()`, which keeps a stale row as an account's latest |
| The order of the input partition, always | It fails each job that deduplicates by id, or totals accounts by desk. Flink keeps no such order |
| **As far back as each operator passes order on** | Chosen. The trial shows whether it does: it emits only with a record in hand, and all of a key's causes share one lane |

A breach counts if its history survives, and if no operator on its way has shown an order of its own by the end of the trial.

**What failed.** The test that was expected to fail ran without faults or backlogs, where a key's minutes never do overtake each other. With the default faults 8 of 8 seeds show it.
And `WatermarkGuard` is a keyed operator that selects no key, so all its records seemed to be one key's, merged from all partitions.

**What is no wrong answer.** These pass on purpose.

| Job | Why |
|---|---|
| It rebalances an input without `by-key` | A key's events lie in several partitions, so the same job without the rebalance may meet them in any order |
| It reorders before a window, a sorter or a join, or before a total of several upstream keys | That operator's order comes from time, or from a race between lanes. Its own rows are held to it |
| It reorders before the last stage of an upsert, under `compare` or a query | If the last row depends on that order it differs from the other run's or the query's, and the run does not pass. Otherwise it is a sum whose terms changed places |
| It splits a stream and unites it again | Flink keeps no order between two edges, and SQL plans `UNION ALL` and self-joins so |

**Deletes.** Under `compare` or a query, one record or timer must not delete a standing row and write it again (`ledger/SplitUpdates`). [The page on deletes](update-written-as-delete-passes.md#under-compare) says who is spared.

**Tests.** `MadeOrderTest`, `KeyOrderIT`, and the generator's mutations `reorder` and `delete-first` under every contract.

# A key's rows that are committed out of order pass

Status: fixed in 0.7.0.

**Found by** a model, writing jobs as a team would. A `rebalance()` before a keyed, exactly-once Kafka sink sends an account's minutes through different writers. The run passed, and no spec key asked for order.

**Cause.** Only the totals of one window had an order.

**Fix.** An output with a `record-key` keeps each key's order, unless it says `order: any`. The hard part is which rows have one.

| Option | Why not, or why |
|---|---|
| By event time | A late update rightly follows a later window, and a running total follows arrival |
| By the order in which the contract predicted them | If the last stage has another key than the record, a key's rows come from several tasks. So do those of a job with no key. No job could keep that order |
| One writer for each key | It fails those same right jobs, and misses a `shuffle()` that a `keyBy` follows |
| **By lane** | Chosen. A lane is one key of one task of the last stage, or one input partition. Flink keeps the order within it, so a job that breaks it has done something |

Each row gets a lane and a rank, and `WriteOrder` reads each checkpoint's writes as a consumer would. Comparing each row only with its lane's newest, as it is committed, needs no buffer. But each writer commits a
batch of its own, so that compares one pair for each key and batch. A property test holds the sorted way to all pairs.

These rows have no place: one that a rolled-back history wrote, one that looks like another, a timer's that was set in the past, and one that was on its way at a rescale. Flink hands in-flight data and operator state
to other tasks than the key's next rows. A key's records must also share a partition, or no reader has any order.

A comparison and a query predict no order. There the job's graph tells: a key fails if two writers, whose records are dealt in turn or by chance, have rows of it in one checkpoint.

A model that tested the build then found that `order: by-key` passed records with no key. They now fail.

**Limits.** This order is the last stage's, as the contract predicts it. [The job's own order](unpredicted-order-passes.md) covers the rest.

**Tests.** `KeyOrderTest`, `WriteOrderTest`, `KeyOrderIT`.

# Rows in a wrong order pass where the contract predicts none

Status: open.

**Found by** a model, while it built [the check of order](bug-key-order-broken-passes.md), and by another that tested it.

**How it shows.** A job calls `shuffle()`, and then `keyBy` before a keyed sink. A key's rows reach the topic out of order. Under `window`, `stages` or a model that fails. Under `compare` or a query it passes.

**Cause.** The ledger can hold rows only to a history that the contract predicts. A query gives a set of last rows, and a run without faults has the job's own mistake. Three more cases follow from that:

- Unordered asynchronous I/O, under `compare` or a query.
- [A needless delete](bug-update-written-as-delete-passes.md) under `compare`, or under a query that may delete at all.
- Under any contract, a `rebalance()` before the last stage, since the order that is owed is the one in which that stage emits.

**Way around.** Use `stages` or a model for an output whose readers need its order.

**A way to mend it.** Take the order from the host: number the records that each keyed operator emits, and hold the sink to those numbers. That needs no prediction.

**Test.** `KeyOrderIT.butUnderAQueryItGoesUnseen`, marked as expected to fail.

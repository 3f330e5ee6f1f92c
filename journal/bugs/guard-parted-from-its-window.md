# An autoscaler parted the guard from its window

Status: fixed in 0.7.0.

**Found by** a model, on a MiniCluster. With chaining off, or before CEP, the guard and the next operator were two tasks with a forward edge. An autoscaler gives each task its own parallelism,
Flink turns such an edge into a rebalance, and records reach subtasks that do not own their keys. The guard also returned a stream without the mark of `enableAsyncState()`.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| A shuffle by key behind the guard | It survives any scaling, and no longer guards: the window's watermark is the least over its channels, so one guard's record overtakes another's restored watermark |
| That shuffle, and hold late records until the first barrier | Exact, but it reorders a key's records and stops the watermark for a checkpoint interval, in production |
| A partitioner that changes its mind | Which subtasks an edge connects is fixed before overrides are applied |
| Wrap the next operator, and keep the watermark in its state | Flink tells operators apart by their classes, and old savepoints hold the state under the guard's uid |
| Refuse a guard that is not chained | It breaks jobs that work |
| **Always chain the two** | An autoscaler scales a chain as one |

**How.** `Chains` sets the two operators' strategies as Flink translates the guard, which is after the job's last word. Where chaining is off, Flink makes no exception, so the guard turns it on and cuts every other chain.
If the job turns it off after it has added the guard, Flink has copied its settings before any operator is called. That, and a slot sharing group that only the window has, are refused with their cures.

An operator with two inputs cannot be chained, and now reads the guard through a shuffle by key. It loses nothing: its watermark is the least of both inputs, so one input's record could always overtake the other's
restored watermark. That also explains a report that guards on both inputs of an interval join did not help. Those failures were true, and the manual now gives the cure.

**Cost.** A guard with no uid gets another id when it becomes chained. The changelog has the step.

**Tests.** `AutoscalerIT` scales every task of five shapes of job by itself on a MiniCluster, and checks that no other chain changes. `GuardedAsyncStateTest` runs on Flink 2.3.

# With chaining off, the guard chained earlier sinks, and a source lost its state

Status: fixed.

**Found by** a model, testing the connectors on a MiniCluster. A job with chaining off had an archive sink above `WatermarkGuard.of`, and a source with no uid. Its savepoint from the guard of 0.6.0 did not restore with that of 0.7.0,
and with `--allowNonRestoredState` the source began again.

**Cause.** To [share a task with its window](guard-parted-from-its-window.md), the guard turns chaining on and cuts every other chain. It cut only its own inputs at once, and the rest as Flink translated it. Flink had translated earlier sinks by then.
An operator with no uid has its id from what is chained to it.

**Fix.** The guard cuts all that is defined when it is added. That restores the ids of 0.6.0, and would do to savepoints of 0.7.0 what 0.7.0 did to those. So `UnsureIds` finds the operators whose id differs between the two, and refuses the job as it is built
until each has a uid or a pinned id. Jobs with chaining on, or with uids, are untouched.

The Table API never shows its steps to the environment, so they cannot be cut. With chaining off, a job that it submits is refused, with a way out for the savepoints of each guard.

| Option | Why not |
|---|---|
| Give each operator the id of 0.7.0 as its second id | That needs the finished graph, and the source is translated before the guard hears of that |
| Move the guard to the head of Flink's list, to be called first | The order of edges changes, and ids depend on it too |
| Refuse every job with chaining off | Most have the same ids under both guards |

**Cost.** A new job of that shape is refused too, until it has uids, since nothing tells that it has no savepoint.

**Test.** `ChainsTest` draws 150 graphs, and compares all ids and chains with those of the same job with an inert operator in the guard's place.

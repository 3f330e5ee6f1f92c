# A window with a parallelism of its own could not be guarded

Status: fixed in 0.6.0.

Suspected by a model that read the guard, and shown on a MiniCluster. The guard had the job's default parallelism, and nothing could change that. With `setParallelism(3)` on the window,
Flink refused the job: "Forward partitioning does not allow change of parallelism". So the cure for `window-reopened` could not be applied.

**Fix.** `WatermarkGuard.of(keyed, guard -> ...)` takes any of an operator's settings, since the maximum parallelism and the slot sharing group must be the window's too.

**What did not work.** The guard cannot follow its window by itself. It is made first, and Flink translates a transformation by its exact class, so no subclass can answer later.

**Test.** `SideBySideIT.aWindowWithAParallelismOfItsOwnCanBeGuarded` adds the guard to such a job while it runs. With the two earlier forms of `of` it fails with Flink's refusal.

**Cost.** One more method.

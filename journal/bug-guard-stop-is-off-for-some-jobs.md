# With sessions, a fixed job id or at-least-once checkpoints, it does not stop a deployment whose events it drops

Status: open.

**Found by** a model, testing the fixes to the guard and the sinks.

**Kind:** loss (in production).

**Promise:** docs/flink.md, "It stops a deployment whose first 33 records are all too late", with no exception. 0.7.0 drops them too. A deployment reads 50 events behind
the restored watermark. Plain Flink counts them.

**Expected:** the stop.

**Happens:** the window takes all 50 for late and the job runs on, if its id is fixed, or its checkpoints are at-least-once or off.

**Cause:** SavedWatermark.handedOver needs another job id, and `aligned`, which comes from the job's checkpointing mode even in a stop with a savepoint.

**Controls:** the unguarded job counts them, and the plain one is stopped.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run guard-fixes/guard-stop-is-off-for-some-jobs` shows it on the packaged product.

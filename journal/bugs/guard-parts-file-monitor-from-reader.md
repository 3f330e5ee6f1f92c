# A guarded job with `readFile` was refused

Status: fixed.

Found by the whole test suite. The guard began to write out Flink's implicit rebalances, to align them. That put one between a file's monitor and its readers, which a binding takes for one source.

**Fix.** That rebalance deals out splits and no events, so the guard leaves it alone.

**Test.** Two cases of `BindingsIT`, which failed.

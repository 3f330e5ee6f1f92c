# Mini-batches beside a window fail as bad watermarks

Status: fixed.

**Found by** a model, testing the core. A statement set had a `TUMBLE` and a plain `GROUP BY` over one table. The planner chained an operator to the source that ends batches with watermarks of the clock, on the second branch alone.

**Cause.** It is that of [any branch with its own watermarks](branch-watermarks-fail-right-job.md).

**A wrong guess.** That fix was thought to mend this too, and the script still failed. A comparison takes every keyed operator for a user of watermarks, so the clock's counted as used.

**Fix.** In a chain that makes watermarks, no edge after that operator reports. It costs nothing.

**Test.** `WatermarkLagIT.theClockThatEndsAnotherBranchsMiniBatchesIsNoWatermarkOfTheSource`.

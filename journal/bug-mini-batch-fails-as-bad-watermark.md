# Mini-batches beside a window fail as bad watermarks

Status: fixed.

**Found by** a model, testing the core. A statement set had a `TUMBLE` and a plain `GROUP BY` over one table. The planner chained an operator to the source that ends batches with watermarks of the clock, on the second branch alone.

The cause, the fix and the test are those of [any branch with its own watermarks](bug-branch-watermarks-fail-right-job.md).

# What is left over, and has no test yet

The bugs with a test are in [the README](../README.md#known-issues). These were seen once or only read in the code, or are what a fix left.
Each needs reproducing, and then its own page.

## A wrong job may pass

- A hold of rows under `compare` is only listed as not checked. An uneven hold under a minute, or of a few rows, passes anywhere.
- A job that batches, and splits only some updates into a delete and an insert, passes under `compare` or a query. That is new in 0.8.0. Other needless deletes pass too.
- `summed` misses a record in the wrong window. Without lineage, like rows stand for each other. With no `fields`, a column may be missing from some rows.
- Operators with their own parallelism are never rescaled, and a short run may have no outage or rescale. Both are only listed.
- Lengths in formulas and libraries, short timers behind long ones, doubles and regular expressions are not aimed at. A query's boundary can count as met though the event was dropped.
- A sparse input may have no disorder, and a run of under ten seeds no microseconds.
- Races on a library's static fields, MySQL's gap locks, and Debezium's truncates and snapshots are not modelled.
- In a chain, an open transaction that later aborts holds back no rows.

## A right job may not pass

- A query differs from Flink on computed times before 1970 and on folded `FLOAT` constants. Most forms are compared with Flink 2.3 alone.
- Very large equal collections hash apart. `compare` samples only ten reruns.
- Skipping unchanged upserts fails for sessions. That, and filtering in a window's function, fail if the output ignores a field.
- Some targets cannot be met, such as `MAX` of a window's sums. A large model or join can fill the heap, and a job that spins on a send hangs.

## Production and the cluster

- A guard with no window after it can stop a sound job.
- A failure that only a leak between trials causes is dropped with no alarm. The simulation lets any run of an erratic job be abandoned.
- With `WatermarkGuard`, a rescale from an unaligned checkpoint still loses events in a few trials of 100.
- The shipped containers run jobs with no isolation, and only warn. An isolated job still sees other teams' cached jars.
- A node that is cut off shows its metrics and status to a revoked token. `reader.yaml` reads the jars of the team `default`.
- With a sick worker beside a single sound one, an exception can be saved wrongly, or never.
- On busy cores, slow disks or a nearly full one, saving can resume later than promised. A lone node may not start after a power cut.
- `strength`, `bugs` and `soak` share runners between variants.
- The dashboard's estimates and some labels are wrong, a story can leave out its doubled event, and `explain` often marks no operator.

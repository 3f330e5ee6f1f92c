# What is left over, and has no test yet

The bugs with a test are in [the README](../README.md#known-issues). These were seen once or only read in the code, or are what a fix left.
Each needs reproducing, and then its own page.

## A wrong job may pass

- A hold of rows under `compare` is only listed as not checked, and under a query with no due times not even that. An uneven hold under a minute, or of a few rows, passes anywhere.
- A job that batches, and splits some updates into a delete and an insert, passes if its output's key is not its input's. Other needless deletes pass too.
- `summed` misses a record in the wrong window. Without lineage, like rows stand for each other. A roll-up with no `fields`, or in processing time, may count a superseded total.
- Operators with their own parallelism are never rescaled, and a run of under seven trials may have no outage or rescale. Both are only listed.
- Lengths in formulas and libraries, short timers behind long ones, gaps under a minute, doubles, a model's regular expressions, and lookups past the 16th row are not aimed at. A boundary behind a top-N can count as met though the event was dropped. A join under `stages` owes no partner.
- Only a JSON record's time is ever a bad value.
- A short recording can miss a join's wrong bound. A chain compares topics only between two scripts.
- MySQL's gap locks outside prepared transactions, a null set to null, Debezium's truncates and snapshots, torn lines, and refused commits of offsets are not modelled.
- Under a changed contract, state that moves to an operator with another name and other states is taken for removed.

## A right job may not pass

- A query differs from Flink on computed times before 1970, on folded `FLOAT` constants, and [on one compound each in 1.20 and 2.2](a-query-on-each-flink.md). The tests compare only with Flink 2.3.
- Very large equal collections hash apart. `compare` samples only ten reruns.
- Skipping or filtering rows fails if the output ignores a field, and no other could show a mistake.
- Some targets cannot be met, such as `MAX` of a window's sums. `flink-sql`'s query misses one in ten trials. A large model or join can fill the heap, and a job that spins on a send through its own getter hangs.
- A static cache under a `ReadWriteLock` is taken for racy. A heap too small to load a SQL job gives exit 3.
- Generated job 36 of `sweep --seed 1` is inconclusive under `compare` on seed 4616.

## Production and the cluster

- Above a guard, Flink's implicit rebalance stays unaligned, and can lose events in a rescale as without it. Behind a `FileSource`, an earlier guard's savepoint starts without its watermark.
- All workers share one key. A node that is cut off shows its metrics and status to a revoked token.
- On busy cores or slow disks, saving can resume later than promised: 12.9 s for 10 in one short run, which was not traced. With one worker and frequent elections, a finding can wait minutes for its witness.
- `cluster add` beside a dead member of three can stall if the newcomer restarts.
- One run in 30 of a job that leaks its process id had no alarm. That was not traced.
- `bugs` and `soak` share runners between variants, and `explain` often marks no operator.

# A database under the job's own SQL

Replaced in 0.7.0 by [the real PostgreSQL](real-postgres.md) and [an interpreter for MySQL](mysql-interpreter.md), with the tests that are named here and on the `bug-jdbc` pages.

**Problem.** A JDBC sink was replaced by a stand-in, so an upsert that added where it should replace, or two swapped columns, passed:
the SQL never ran. Once a replaced sink proved nothing, such jobs were inconclusive for good.

## What runs the statements

| Option | Why not, or why |
|---|---|
| Read the rows off the statement's parameters | Shows swapped columns, but not what `ON CONFLICT` does with them, which is where the mistakes are |
| A small interpreter of our own | Types, rounding and constraints would be ours to get wrong, in the one place that must not be kinder than production |
| A real PostgreSQL | Another process, with its own clock. No replay |
| **H2 in memory** | Pure Java, and runs on the trial's thread. It lacks `ON CONFLICT (key)`, which becomes a `MERGE` |

The table's definition must come from the spec. It could be guessed from the `INSERT`, but then a plain insert would have no key to break.

**One connection, and locks of our own.** H2's transactions wait for each other's rows by the wall clock, and a trial has one thread. So
each statement runs at once on a single connection, a trigger reports each row before and after, and the transaction keeps those for a
rollback. Nothing may read, so nobody sees an uncommitted row. A statement that meets another transaction's row would block in
production, and makes the trial inconclusive. The store gets each changed row in the writer's own history, so lineage and every
contract apply as for Kafka.

## What went wrong on the way

| Seen | Cause | Mend |
|---|---|---|
| The right upsert was inconclusive in 2 of 1,000 trials | The connector binds its parameters at the flush, so rows had no lineage, and by values alone a rolled-back last row can look newer | A window's upsert always flushes after each record. That leaves the connector's own buffering untested there; other contracts still vary it |
| `exactlyOnceSink` lost rows in 6 of 100 | Both cases that I shrank ended with a refused commit after the last checkpoint. The sink retries at its next one, which an endless job has | After the end of input a refused commit is repeated by the driver. An ending with further checkpoints would be the general cure |
| The right job drew `bad-watermark` in 1 of about 1,100 | Not JDBC at all. Flink's `IdlenessManager` starts with the splits idle, and they wake only with a watermark. After a rescale one task had an empty partition, and then a newly added one, so no watermark came within the timeout | The oracle allows that claim, as it does Flink's late waking. Partitions that are added in mid-trial had made it reachable for any Flink job |

**The example itself was wrong.** Its upsert took the count for a version (`EXCLUDED.payments >= spending.payments`), and passed 1,500 trials. Of 20,000,
17 failed and one was inconclusive, and the two findings that I traced were true. Which events are too late depends on the order of arrival, so two histories can count different events.
In seed 6972 a zombie overwrote a total with another of as many events. In seed 13031 a rolled-back row of three events kept the surviving row of two out.
`>` would mend the first and add to the second. The condition now compares the times at which the two writers started. The attempt number was the
other option, but it starts again at 0 under a new job id.

The flush timer has a thread of its own. Run between steps, it would call the database outside any task, where no fault or history
applies. Seeds take its two extremes instead.

## What it finds

Trials of 5,000 events, from seed 1.

| Job | Result |
|---|---|
| `flink-jdbc` | 1,500 of 1,500 pass |
| Its `additive-upsert`, `first-row-wins`, `plain-insert`, `swapped-columns` | 100 of 100 fail, each |
| Its `unconditional-upsert`, which needs a zombie and a late update of one row | 5 of 300 |
| The connector's `buildExactlyOnce` 3.3.0 | 63 of 100 duplicate, and 22 cannot restart after scaling down |
| The connector's older `exactlyOnceSink`, into a table with a key | 2 of 100 lose a prepared transaction after a rescale. In 18 a statement would wait for a lock |

## A late write must come last

`unconditional-upsert` was found in 1 of 200 trials of 2,000 events. The search did kill sinks inside their writes, but it aimed each
late call between the first calls of the restore. That is where a check-then-commit breaks, and where an overwrite is harmless: the replay
writes the row again. The write has to land after a newer one, and no write may follow. Nobody knows beforehand which row will be updated, but the
latest moment is always the best, so an auto-committed write is now mostly held for ten minutes, or to the trial's end.

| | 2,000 events | 20,000 |
|---|---|---|
| Aimed at the restore | 1 of 200 | 7 of 200 |
| Held, and one more such death in every fourth seed | 4 of 200 | 18 of 200 |
| In every other seed | 19 of 300 | 29 of 200 |

## Compared with PostgreSQL

Random requests from three connections go to both databases. PostgreSQL 15 gets a `lock_timeout` of 20 ms, which turns a wait into a reply.
Reading the driver's source while writing that test, and then the test itself, showed these differences. Most let a wrong job pass.

| The simulation | PostgreSQL |
|---|---|
| `DO NOTHING`, or an upsert whose condition was false, gave way to an uncommitted row. If that was rolled back, a right job had lost a row | Waits |
| A transaction went on after a failed statement | Refuses all further statements, and its commit is a silent rollback |
| Only one unique key was locked, and a row with a null in it was rolled back by the wrong key | All are |
| A connection could commit a prepared branch while it had another open, or commit in auto-commit mode | The driver refuses both |
| A broken `CHECK` was 23513 | 23514 |

H2's triggers show only rows that change, so a trigger before each insert now shows what a statement proposed. A `MERGE` that does nothing
proposes nothing, and is followed by an insert that is sure to be ignored. In 1,500 scripts of 40 steps every reply and every table then agreed, except
that the simulation gives up in 193 places where PostgreSQL does not wait, beside the 823 where it does. One difference is left: after a failed
prepare the real driver still takes the branch for open.

**Not done.** Queries, deletes and connection pools are not simulated. MySQL has not been compared.

## A wait that never ends

A team's job that upserts under `exactlyOnceSink` was inconclusive in 9 of 16 trials, for a statement that would wait. It would wait for the task's own prepared
transaction, which that task commits when its thread is free to hear that the checkpoint is complete. That is no gap in the simulation, but a job that hangs, so it is now the finding
`deadlock`. It is claimed only if no other task could commit: the sink is one function, or this stage has been seen to commit. PostgreSQL's wait is tested; the hang of a real job has not been reproduced.

# The real PostgreSQL in a trial

**Problem.** H2 in its PostgreSQL mode ran a sink's statements, behind an imitation of the driver and 93 lines of regular expressions
([the earlier design](jdbc-on-h2.md)). It bred about 20 bugs in one release, and [more finds](bugs/h2-poses-as-the-database.md) stood one step beside those.
Each fix added a rule by hand, and a test for that rule alone.

That earlier page dismissed a real server in a line: "Another process, with its own clock. No replay." That was a wrong guess. A server that one thread
drives, one request at a time, is a function of its requests, once a handful of functions and background processes are taken away.

## Where to cut

| Option | Why not, or why |
|---|---|
| Keep H2, and have a real server check that it accepts each statement | Six of eight known failures depend on values, and would be missed |
| A real server on some seeds | Leaves H2's false fails on the others |
| Our JDBC proxies over a driver of our own | The driver's conversions bred several of the old bugs, and the job's version would not be the one tested |
| PostgreSQL compiled to WebAssembly | Read only, not run: one connection, no isolation, over 1 GB of heap |
| **The job's driver, with the simulator as its socket** | Everything above the wire is real: plain statements, data sources, XA, exceptions. A request is what the driver writes before it reads, so a fault falls where a network's would |

The wire does not show when a row joined a batch, which lineage needs. So the driver's `addBatch` and `executeBatch` are rewritten to say so. The same
visitor takes away its threads and its looks at the machine.

## Seeing the rows

| Option | Why not, or why |
|---|---|
| `RETURNING old.*, new.*` | Changes the job's statement and its reply, misses the job's own triggers, and does not show a row that `DO NOTHING` dropped |
| Logical decoding | Comes only at the commit, from another process, and shows no proposals either |
| **Triggers that raise a notice** | Arrive in order, before the statement's own reply, so each row has its execution's lineage. They are taken out of the stream |

Transactions follow the server's command tags, and not our reading of the SQL. The commit of a failed transaction is answered `ROLLBACK`, and so the store rolls back.

## What could differ between two executions

| Source | Control | What lost |
|---|---|---|
| Earlier trials | A new database and role for each execution: 56 to 94 ms | Dropping the schema takes 12 ms, but leaves the catalog's history behind |
| `now()` and its kin | The template renames them in `pg_catalog`, and defines others that read a setting | Shadowing through `search_path` misses `pg_catalog.now()`. libfaketime halves the speed, and needs native code of our own |
| `CURRENT_TIMESTAMP` | A keyword, so a lexer turns it into a call | Refusing it would refuse `DEFAULT CURRENT_TIMESTAMP`, which is in most tables |
| `random()`, UUIDs | A seed for each connection; UUIDs are made from `random()` | |
| Any other volatile function | Its privilege is revoked, and the server's error names it | A list in Java would have to know SQL, and every release's functions |
| A wait for a lock | `log_lock_waits` sends the client the holder's number after 1 ms, and we cancel. Nothing else runs, so a wait never ends by itself | `lock_timeout` does not say for whom, which `deadlock` needs |
| The order of a scan | No vacuum, no background writer, no parallel plans. Tables are made unlogged, because a checkpoint that pins a page would keep it from being pruned | That last hazard is reasoned from how pruning works, and was not seen |
| A connection that closes | We wait for its process to end | |

Object ids and transaction ids still grow from trial to trial. `xmin` and the functions that show them are refused. A job that copies an id out of the catalog into a row would not replay.

## The process

A shell script is the server's parent, and holds a pipe from the runner. When the pipe closes, however the runner ended, it stops the server and removes the folder.
If the script is killed too, the server gets a signal at its parent's death, and the next server on the machine removes each folder whose lock nobody holds.
Under root the server runs as a user id that has no name, so that no other service shares it. The socket is in a folder that only this user can enter.
The binaries are jars under `flink/postgres`, so a kept harness has them, and they add 29 MB to a release.

## Measured

The corpus's 146 verdicts of 95 jobs with sinks, frozen on H2, were run again on the first build. **144 had the same two digests.** One job's
`ON CONFLICT ON CONSTRAINT` was inconclusive and now rightly fails. The other writes by XA, where the real driver's calls differ; it was judged alike.

All times are from a machine with a load of 25 to 35 on 32 cores, one run each, so they are rough.

| | H2 | PostgreSQL |
|---|---|---|
| `flink-jdbc`, 60 trials of 20,000 events on 3 runners, running | 26 s | 126 s |
| One upsert by itself, wall time | 28 µs, on a quieter machine | 175 to 285 µs |
| Its CPU time, with both on one core: server, JVM | | 62 to 80 µs, 51 to 72 µs |
| The same, free to use several cores | | 138 to 166 µs, 103 to 106 µs |
| A connection and its first statement | | 8 to 15 ms |
| The first use in a runner | 0.6 s | 3.1 to 4.3 s |

**So a trial that writes row by row costs nearly five times what it did, and not the 1.3 to 1.8 that a bare client had promised.** That prototype had no triggers. Each notice is flushed, so
an upsert wakes the JVM three times, and a wake across cores doubles the CPU time. Untried: pinning the server to its runner's core, and one notice for both triggers.

## What went wrong on the way

- Everything worked with the example's driver, and with none of four older ones. They read the heap's size or a password file under other names, and their data sources spell out
  every default, each of which barred a pass. `JdbcIT` now runs two of them.
- Stubbing the driver's `startTimer` hung those releases, which keep a statement's state there. The time-out's setter is stubbed instead.
- `SET synchronous_commit = off` was on the list of harmless settings. A model that tested the build pointed out that it loses commits in a crash.

**Not done.** ARM64 is shipped and untried. macOS and musl have no server. A query of an output's table is still refused, since the oracle cannot tell what a sink skipped because of it.
The server's memory is not counted in a runner's limit.

## Bugs that trials find in Flink's connector

`JdbcSink.builder().buildExactlyOnce(...)` of `flink-connector-jdbc` 3.3.0 commits a transaction in `snapshotState`, before its checkpoint
is complete. A restart then writes the rows again:

```sh
./tidemark run examples/flink-jdbc/tidemark.yaml --trials 100 --set pipeline.options.sink=xa \
  --set contract.outputs.spending.guarantee=exactly-once \
  --set 'pipeline.tables.spending=CREATE TABLE spending (card text, window_start timestamptz, payments int, cents int)'
```

With 5,000 events, 55 of the first 100 seeds have duplicates, and 31 others cannot restart. `RealBugsIT` in `checks/sinks`, with `-Dreal-bugs`, shows it with no part of
Tidemark: on a MiniCluster and PostgreSQL 15, one failed checkpoint leaves 675 rows for 600. `SinkFidelityIT` there checks that an upsert leaves the same
table in a trial and in PostgreSQL.

`JdbcSink.exactlyOnceSink` of 3.2.0 fails with `lost` in about one trial in 30. After a scale-down, each task rolls back the prepared transactions of the
subtasks that are gone, though another may be about to commit them. `withRecoveredAndRollback(false)` avoids that. This has not been run on a cluster.

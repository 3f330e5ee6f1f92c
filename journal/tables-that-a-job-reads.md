# Tables that a job reads

## The problem

Public jobs read settings from PostgreSQL in `main`, or look rows up in a function. The run told them to add a table under `pipeline.tables`, and then refused that table as no output.
Only a script could look a table up. A jar for Flink 1.15 did not link either, since `getSideOutput` now returns a subclass.

## Where the rows come from

| Option | Why, or why not |
|---|---|
| A CSV file, as for a script | A jar has no DDL from which to make the table |
| A stub class for each lookup | The job's own SQL and its handling of errors would not run |
| **The table's own `CREATE TABLE` and `INSERT`, under `pipeline.tables`** | It is where the run already sent people. An entry with no `INSERT` must still name an output, so a misspelled output is still refused |

## `main`

`main` runs outside any task, often once for many trials, and may run again in the middle of one for an upgrade. So it gets a database and a role of its own on the runner's server, which no execution clears.
Sharing the execution's database was ruled out: it would have made a trial depend on whether its plan was cached.
What `main` wrote there no task would see, so a write is refused. A table that the spec lacks gives the server's own error, and the result lists it as not checked.

## The first outage found nothing

A query first failed in the outage of the store, as a script's lookup did. A job that takes that error for a missing row passed 24 of 24 trials.
The same outage takes the broker away. So the sink threw, the job restarted, and the restart undid the rows that the lookup had spoiled.
Tables that are only read now have an outage of their own, two checkpoints later. The job fails 3 of 24 trials, of which 8 have an outage.

## MySQL

The simulation had no `SELECT`. It now has one of some columns of one table, and only of a table that nothing writes, so it needs no snapshots or locks.
`LookupFidelityTest` holds each getter on 18 types of column to MySQL 8.4 and its driver. A getter that would parse or bend a value is refused.
The parser has keywords that MySQL lacks, such as `settings`, so the names of tables are quoted before it sees them.
Flink's connector asks for `com.mysql.jdbc.Driver`, so that name now leads to the simulation too.

## Return types

`ReturnTypes` binds a call to Flink's method of the same name and parameters, and casts its result to the type that was compiled.
Doing so for every jar was ruled out. A jar for 1.15 that is deployed on 1.20 throws there, and must not pass. So it is done only if the spec names an older release than the host, which also spares all other jobs its cost.
A jar that was compiled against 1.15.4 passed 3 of 3 trials as 1.15.4, and is still refused as 1.20.

## Not done

- No table changes during a trial, so a cache that is never refreshed passes. The result says so.
- Redis and HTTP have no server.

# A SQL seed is executed once

## The problem

Under `compare`, a seed runs with faults and again without. For a SQL job, the second run only computes what its SQL says, and a [query](a-query-as-the-oracle.md) does that several times as fast. With a query written by hand, `desk-pnl` was 1.38 times as fast.

## The design

1. A script is read from the spec. For SQL in a jar, Flink's parser notes the statements that `main` gives it. Both benchmark jobs are jars.
2. `OwnContract` turns each `INSERT`, with its views and tables, into a query over the true fields. It follows each column through the input's mappings, and predicts each Kafka record's key.
3. If the job's rows equal those, the seed passes. Otherwise it is executed twice, as before.

The queries are a guess, and can only clear. So every finding is still the comparison's, a wrong guess costs time and no verdict, and the result claims what it did before.
One case differs: a job whose rows depend on a tie passes if it broke every tie as the query did. Those rows are right by its own SQL.

A spec with two versions of the job, with a recorded input, or with under 10,000 events is always executed twice. So is a seed during which the machine's clocks change.

## What each change gave

These are CPU-seconds for a warm trial, on a machine with three times as many busy threads as cores. The first three rows ran the same new seeds both ways in one JVM, in alternating order, and all verdicts were equal byte for byte.

| Job | Twice | Once | Times as fast |
|---|---|---|---|
| `desk-pnl`, 2 million events, 4 seeds | 46.7, 47.9, 47.1, 49.9 | 32.3, 30.8, 28.8, 26.6 | 1.62 |
| `flink-sql` under `compare`, the same | 53.6, 49.1, 57.6, 55.0 | 31.6, 28.7, 31.0, 27.2 | 1.82 |
| `desk-pnl`, 20,000 events, 16 seeds | 3.14 | 1.87 | 1.68 |

Those include the sharing below. Its own gain is from profiles of two full-size seeds, as the time in queries and their events:

| `desk-pnl` | Each query alone | With common steps shared, and a cache of strings |
|---|---|---|
| By its own SQL | 5.4 | 3.2 |
| By the queries in its spec, with their witnesses | 7.8 | 3.1 |

What is left is about a tenth of the trial: 0.7 s to make the events again, and 2.5 s for one pass of the join and the totals.

Of 14 scripts of different shapes, 11 were executed once. A `ROW` in the sink and a key in Avro are executed twice, and one lacked its connector's jar.

## A common `WITH`

| Option | Result |
|---|---|
| Write the common rows to a tape, for all queries to read | Not built between queries. By the profile, writing and reading a join's two million rows costs about what the join does |
| Each plan waits at the common step, and the next runs on top of it on the same stack (`Company`) | Kept. No row is stored, and no operator had to change |
| The same for two places in one query | Impossible, since a join reads one side to its end first. Those use a tape (`Recurrence`). A test shows one pass in the place of two, and the gain was not timed |

## Wrong guesses

- **That rows are all that a comparison compares.** The first version never cleared an upsert, since `compare` also has each record's key. Leaving the key out would have found less, so `SinkKey` predicts it.
- **That the rehearsal could prove the queries right.** They were at first used only if the rehearsal had their very rows. Its 2,000 events leave gaps in which `desk-pnl`'s changelog goes idle, so it never did. Now a rehearsal only turns them off, and not if an event may have been late.
- **That a query is always cheaper than the job.** A model, testing a daily count of distinct users with `CUMULATE`, took 284 CPU-seconds for 46, and ran out of memory at 100,000 events. Flink keeps slices, and the query gives a row to each of its thousands of windows.
  The queries now stop at 12 rows of work for each event, and 4 more for each query. A query in a spec still has no such limit, and is as slow on that shape as before.

## Not done

- What a new runner pays to load Calcite and compile the queries was not measured by itself. The bound of 10,000 events is an estimate.
- A jar is still planned in each execution, which is about a quarter of a small trial. [Keeping its plan](sql-speed.md#a-plan-that-lasts) has the risk that it had.
- `flink-json` under `compare` has no SQL. Keeping its encoded input, or comparing raw rows before reading them, would each save 3 to 4% by the profile.

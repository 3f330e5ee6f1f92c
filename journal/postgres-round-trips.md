# PostgreSQL's round trips

**Problem.** `checks/team-jobs/shop/couriers.yaml` upserts 630,000 rows in a trial of 2 million events. Half of the seeds flushed each record, and such a seed cost 129 CPU-s in the runner and 120 in the server.
A seed with the job's batches of 500 cost 71 and 58, and 29% of the runner's time went to the database's side of the host.

All figures are single runs, old and new side by side on the same seed, on a machine with a load of 40 on 32 cores. The server's time is that of all its processes.

## What batches of one catch

We guessed that they were what finds a dead task's late write. They are not: with 3,000 events, `unconditional-upsert` of `examples/flink-jdbc` fails 8 of 60 seeds that flush each record, and 17 of 60 that do not. They are needed for two other things.

- **Lineage.** The connector binds its rows as it flushes, so a batch's rows have the lineage of the last record. Under a `window` contract, all 60 seeds that batch were executed a second time to judge by values, and 3 of the 60 others more than once.
- **An update that is written as a delete and an insert,** under `compare`. [That rule](bugs/update-written-as-delete-passes.md) needs the record that caused each row.

| Option | Why not, or why |
|---|---|
| Fewer such seeds in a large trial | A large input may make few rows, and then single rows are cheap and the only ones that are written between checkpoints |
| Stretches of single rows between batches | The first single row would be flushed with a batch of older ones, and seem to write what another record had deleted |
| Give a batch's rows their own lineage | It would spare the second execution too, but must know how each of the connector's executors orders and merges its rows. Not tried |
| **Go back to the job's batches after 16,384 records, where neither need arises** | Smaller trials keep their traces. `window` and `stages` never go back, nor does a job that has deleted a row by then, nor one seed in 16 |

Tasks have their own copies of the sink, so a rewritten call of `JdbcOutputFormat.writeRecord` shows each copy to `FlushTimers`.

## The cost of a row

An upsert that updates makes three notices, which held five rows in JSON. The host parsed all five, and wrote JSON three times: for the oracle, and for the old and the new row's place in a map.
Now a notice leaves out the old row unless it has changed, equal texts are parsed once, and the map compares values. The server sends each notice by itself, which woke the runner each time. So the runner now sleeps while a batch is under way, for at most 1 ms at a time.

| CPU-s, runner + server | Before | Cheaper rows, and the sleep | Sleeping for a single row too | Cheaper rows, the sleep and going back |
|---|---|---|---|---|
| 100,000 events, seed 101 (single rows) | 8.3 + 6.5 | 6.8 + 6.8 | 8.5 + 7.6 | |
| 100,000 events, seed 102 (batches) | 3.9 + 2.7 | 3.1 + 2.5 | 3.3 + 2.5 | |
| 2 million, seed 101, as a runner's first trial | 129 + 120 | | | **73 + 54** |
| 2 million, seed 102 | 71 + 58 | | | **47 + 49** |

`unconditional-upsert` still fails 8 and 17 of those 120 seeds. Both digests stayed the same in all but the full-size seed 101. The last column's build also had some changes to the oracle and to state, so only the first two rows show this work by itself. The sleep was not timed apart from the cheaper rows. For a single row it loses, so it is for batches only.

## What stands in the way

The server. A loop of 30,000 upserts inside PostgreSQL 15 took, for each row:

| Triggers | CPU |
|---|---|
| None | 16 µs |
| Empty ones | 20 µs |
| A constant notice | 54 µs |
| The new row as JSON | 62 µs |
| All that they now report | 78 µs |
| All that they reported before | 85 µs |

So a notice costs 11 µs whatever it says. One for each row would halve the server's time, but what a statement proposed must also be known when it then fails, and a failure takes back anything that a trigger has stored.

**Tests.** `FlushTimersTest`, and `BatchesIT`, which counts a long execution's calls.

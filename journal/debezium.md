# Debezium's changelogs

## The problem

A Debezium table could be read only by a temporal join, since each record's `op` was drawn by itself and `before` was not the last row. Any aggregate would have been wrong on such an input.
A team also had to write `op <> 'd'` into its query. And the public reports on changelogs turn on things that no input had: resends, snapshots, ties and added columns.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where does `before` come from? | The pass over the keys keeps each record's kind, key and predecessor, in nine bytes. The writer makes that event again | Keeping rows costs eight bytes for each field, and misses what a user's generator or the aiming changes later |
| Who asks for it? | The event carries a supplier | Looking it up by id. A shrunk case renumbers its events, and an aborted record has the id of a true one |
| What is a tombstone, or a resend, to the oracle? | A repeat that must not count, as under `deduplicate-by`. A job may drop it or pass it on | An unreadable record, which no job may pass on to its model's stage |
| Are resends on by default? | Yes, 2%: Debezium delivers at least once. `resent: 0` is shown as assumed | Off. The best-known mistake would then pass |
| What is sent again? | A partition's last one to seven records, in order | Single records, as for plain inputs. A key would end on a stale row, and every right job would fail |
| A CDC connector's stand-in | Kafka's table with `debezium-json`, and no resends | `upsert-kafka`, as at first. It adds a `ChangelogNormalize` that the real plan lacks, and with it [that operator's loss](changelog-inputs.md#a-temporal-join-on-upsert-kafka-is-truly-wrong) |
| The spec's schema | One row's | The envelope's, whose `before` and `after` would each need a mapping |

A resend never starts in the middle of one key's instant. A trial spreads resent records over seconds, where a connector takes microseconds, and a temporal join would show the earlier
version for all that time. This was reasoned, and not seen. It leaves a true but tiny race untested.

Shrinking must keep a history lawful, or a right job fails too. A change needs its key's last one, a delete its tombstone, and a resend its key's later resends. That last need points forwards, so orphans
are now removed until none is left. `resends-counted` shrinks from 3,000 events to 11.

## What was in the way

- All inputs shared one set of keys, so `orders(id BIGINT)` beside `customers(code STRING)` was refused, and `orders.buyer` met no customer. Under `compare` a changelog may now describe its own keys, and a script's joins describe their foreign keys.
- A job with two inputs and no watermarks was refused, because its spare readers "would hold back the watermark for ever".
- A query reads its events backwards to find ties. That would have let the first change of an instant win, so a changelog's changes are never reversed.
- The row before a change may be stamped with its own, older time. The check of watermarks now takes its stamps from inserts alone.

## Results

| Check | Result |
|---|---|
| `flink-changelog`, 3,000 events | 2,000 of 2,000 pass |
| Its nine mistakes, 40 trials each | `snapshot-skipped` 16, `no-materializer` 37, `resends-counted` 39, the others 40 |
| 30 drawn scripts on Flink 1.20, 2.1 and 2.2, and their 62 mutants | No wrong verdict |
| `desk-pnl`, from `init`'s draft and two queries, 20,000 events | 199 of 200 pass |
| Its mistakes, 6 trials each | Kafka's timestamp 6, a hasty watermark 6, a short key 6, a narrowed decimal 6, no idle timeout 2 |

The one failure of `desk-pnl` is no changelog's. Its machine was in Berlin on the night when summer time begins, and the JDBC sink wrote the window of 02:00 as 03:00. That seed passes with `TZ=UTC`.

## Full size

2,000,000 events and 50,000 keys, in one warm JVM on three cores of a busy machine. The roofline is what no harness can remove: the samples of a profile whose innermost owner is Flink or the job, without their share of the collector.

| CPU-s | `flink-changelog` | `desk-pnl` |
|---|---|---|
| A trial | 34.6, 35.2, 34.4 | 26.8, measured once |
| Roofline: Flink's formats and operators, and the job | 13.8 | 11.5 |
| Collector and compilers | 7.2 | 5.1 |
| Making and writing the events | 4.4 | 1.0 |
| The host's state storage | 2.8 | 3.7 |
| Oracle and query | 3.0 | 2.4 |

So a trial takes about 2.5 times its roofline. Making `before` again is 0.7 CPU-s of it. A bit set before the map of tied times took the events' share from 13.8% to 12.7%, which is within the noise of whole trials.

## Left

The envelope follows Debezium's documented records, and Flink's own formats read it. It was not compared with a running Debezium. Columns are spelled as the DDL reads them, and not as Base64 decimals or microseconds.
Not built: a `before` that is null, incremental snapshots, truncates, Canal and Maxwell, and sinks in a changelog format, which are refused.

**Updates that changed too much.** At first an update drew every column anew. A model, testing it, wrote a job that skips an update whose amount is unchanged though its owner moved, and that passed 32 of 32 trials.
So did jobs that compare `lsn` as an `int` or as text. Half of all updates now keep about two columns in three, and each trial's `lsn` passes 3 × 2³¹ or 10¹⁰ half-way.

## Why the example did not end at full size

Its spec had `owner: long 1..60`, whatever the number of keys. At 50,000 keys each owner had 830 accounts, and the job's join wrote all of them again at each change of an owner.
The rows grew with events times keys: 57,000 at 30,000 events, 401,000 at 100,000, and so about 160 million at full size. That was the job's own work, and a profile showed nothing of ours.

A spec could not say that a foreign key grows with the trial. Now it can, as `long 1..keys`, and at the example's own 60 keys the spec is the same as before.
A warm trial with 50,000 keys then took 7.2 CPU-s at 200,000 events and 58.6 at 2,000,000, which is 8.1 times as much, with 2.3 million rows.

# Hooks, copies and lineage, for jobs other than `flink-risk`

**Problem.** In profiles of [the ten](the-ten.md), a third of `exposure` and a quarter of `flink-sql` lay between the job's operators: in the sandbox's hooks, in copies, and in lineage.

Each figure is that code's share of a full-size trial's samples before the change, over two or three seeds on a busy machine. The changes were timed only together.

| Change | Before | After |
|---|---|---|
| A class of weak reference is judged once. Avro makes one for each record, and each ran two regular expressions | `exposure` 11%, `flink-visits` 27% | Under 1% of `exposure` |
| An Avro record is copied field by field | `exposure` 8% | About a third of that time |
| A record's values are hashed as they are found, to the same hashes | `exposure` 5% | Under 1.5% |
| A SQL job's generated classes last from trial to trial | Compilers: 3.9 CPU-s of `desk-pnl` | 2.3 |
| A SQL window's events are in flat arrays | `flink-sql` 12% | About a third of that time |
| No copy for a planner's operator that only reads | `desk-pnl` 7%, `flink-sql` 5% | Not profiled in its last form |

Together they took `exposure` from 41 CPU-s to 28, and `flink-sql` from 12 to 9. The 106 verdicts of the corpus's SQL, JSON and Avro jobs stayed the same in every byte.

## Copies

A missing copy hides a job's bug, so each shortcut has a rule and not a guess. A seed without shortcuts takes none of them between operators.

- **Avro.** A prototype learned which values Avro leaves alone by watching it. The rule now comes from the schema: a decimal is shared only in its own scale and precision, a time only in whole units, and only under Avro's own conversion.
  Avro copies every other value. A generated test holds the result, and each refusal, to Avro's.
- **Rows.** Only calculations, the assigners of watermarks and mini-batches, and a window's first phase go without. A calculation that calls a function of the job's gets its copy.
  At first any function counted, and nothing was gained: in Flink 2 `TO_TIMESTAMP_LTZ` is one.

## Generated classes

Flink's cache drops them after five minutes, and a trial's clock makes those pass at once. They now stay. The planner's only static field is the session's zone, and a class with any other is dropped before each trial.
The plan is still made in each trial, since `main` may read the trial's clock, zone and chance. That is 2% of a full-size trial.

## The collector

`exposure` promotes about 2 GB in a trial, of which 0.7 live at once. A full collection within a trial takes a second, and one between trials 0.08. So the old generation is now emptied before a trial, if it has 192 MiB of garbage.

| `exposure`, seeds 3 and 4, 3 GiB | Collector's CPU-s |
|---|---|
| Before | 3.7, 5.1 |
| **Emptied between trials** | 3.9, 3.8 |
| And the whole heap from the start | 3.3, 3.8. Not taken: every runner would hold 3 GiB |
| And tenuring at once | 3.7, 5.6 |
| And the serial collector | 3.7, 6.7 |

That is one run each, and the gain is small. The cure is fewer objects in state, and no flag.

## What went wrong

Two of these first used fastutil in the host. It compiles, and the host's loader hides it, so that a job may bring its own. Unit tests passed, and every trial said that the job does not link. A test of the architecture now forbids it.

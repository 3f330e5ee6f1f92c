# Some standard trials do not fit 512 MiB

Status: open.

Found by a model, checking the manual's promise that a standard trial fits that heap. With 2,000,000 events and 50,000 keys, `flink-desks` and a team's exposure job run out of it. The trial is then inconclusive, or is repeated in a larger heap if the worker has one. Both pass in 3 GiB.

**Cause.** No one structure. This is what was live in `flink-desks` when seed 1 ran out:

| Class | MiB |
|---|---|
| `long[]` | 241 |
| `byte[]`, with the text of 983,000 strings | 101 |
| `int[]` | 30 |
| The job's `Exposure`, 505,000 of them | 27 |
| `String` | 23 |
| `BigDecimal` and `BigInteger` | 21 |
| The lineage's `Cell` | 17 |

[By who holds them](../memory-of-0.8.0.md), about 210 MiB are the job's own state and its snapshots, and 120 are the oracle's. Both jobs remember the id of every event.

**Why it is open.** `flink-desks` does not fit 768 MiB either, so it would not fit 512 with none of those 120. The job's state would have to spill, which is a new backend and has not been tried. The manual no longer makes the promise for every job.

**Test.** `checks/open-bugs/run memory/standard-trial-outgrows-512-mib`.

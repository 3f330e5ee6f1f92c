# What a standard trial needs in 0.8.0

The manual gave two figures: 3 GiB for a runner, and 512 MiB for "a standard trial". A model ran one trial each, with 2,000,000 events and 50,000 keys, as in `tidemark run SPEC --trials 1 --seed 1 --heap 512`.

| Job | Heap, MiB | Result |
|---|---|---|
| `reference`, `sessions`, `sliding`, `flink-json`, `flink-visits`, `flink-risk` under `window` and `stages`, `flink-sql` and its query | 512 | The trial passes |
| A team's alerts, its SQL totals, and its throttle under three contracts | 512 | The trial passes |
| That team's exposure job | 512 | Out of memory |
| `flink-desks` | 512, and 768 | Out of memory |
| Both of those, without shortcuts (seed 16) | 3,072 | The trial passes |

`flink-changelog` did not end in eight minutes. Its spec has only 60 owners, so at that size we expect each change of one to rewrite hundreds of rows. `flink-jdbc` and `field-reports` were not run.

Both jobs that run out remember the id of every event. These are the larger parts of a heap dump at the first error in 512 MiB, by who holds them:

| MiB, roughly | `flink-desks` | Exposure |
|---|---|---|
| The job's own state and its snapshots | 210 | 240 |
| The oracle's pages and spare arrays, which have a budget | 90 | 55 |
| The oracle's indexes | 30 | 35 |

The job's state cannot spill, and a job may keep any amount, so no figure holds for every job. We did not try to shrink the oracle's part. The sentence about 512 MiB was wrong for these two, and now says so.

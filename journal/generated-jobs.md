# Generated Flink jobs

**Problem.** Each wrong verdict was mended with one example, and the next lay one step beside it. `RandomGraph` drew graphs, but ran them on a
naive job, so no generated job met the Flink host or a connector. `ContractsAgreeTest` had mutations, but of one tumbling window.

**Decision.** `checks/generator` draws a job from a seed, states it in each contract that fits, and gives it mistakes.

| A seed draws | From |
|---|---|
| The API | DataStream; SQL, also in mini-batches. Flink 2.3 or 1.20 |
| The core | Nothing; a deduplication; a tumbling, sliding or session window, with lateness and a late output; a window after a deduplication, a join or a window; a running total, also with a timer of up to a day; an interval or an as-of join |
| Formulas | A filter, a flag and a rounded product; in SQL, quotients and casts |
| The input | JSON or Avro; string or long keys; with or without event time; ranges so wide that chance meets no boundary, or narrow ones |
| The sink | Kafka, exactly once, at least once or as an upsert; `FileSink`; an upsert into PostgreSQL |

## Options

| Question | Options | Why |
|---|---|---|
| How a job is made | Compile Java for each seed; or **one jar that reads a description** | Templates in strings escape the linters, and each job would cost a compilation. The price is that all streams have one POJO. Compiling was not tried |
| Where trials run | `tidemark run` for each case; `Harness` in the sweep's JVM; or **the product's own `Slot`** | The command starts cold JVMs for each case. A `Slot` stays warm, has the watchdog, and shares a runner between commits as a worker does |
| Whether a mutant was wrong | Ask the verdict; let the job count its slips; or **compare its rows with the right job's on the same seed** | The first is circular. A counter does not know whether the slip reached a reader. Rows are compared only if the mutant did not fail, so that costs little |
| A boundary that no trial met | Excuse it, as no row changed; or **count the pass as wrong if the contract shows the boundary** | The first would have excused every threshold, tie and long timer that 0.6.0 missed |
| The MiniCluster | A Maven dependency on `checks/bench`; or **a script that joins the two** | The dependency would put one module's tests after the other's in CI. So CI does not run this comparison |

The job and its model share the code of their formulas. That is no weakness here: the oracle is under test, and a mutant changes only the job.

A trial has 600 events. A right job runs 4 trials under each contract, the first without shortcuts, and up to 48 while its run is still untested in
something. A mutant runs until it fails, or for 32. A job with one mutant under each contract costs about 10 CPU-seconds on a busy machine.

## What it found

Its productions were written with the known bugs in view, and on 0.6.0 it shows these: stage formulas that were ignored, thresholds and ties, a key's order, a delete before each update, a job with no
event time, mini-batches, a model with an unchecked output, and a join's bound beyond the span. A query's quotient showed on a later build that did not yet have its fix.

| New | Where | State |
|---|---|---|
| An upsert under `stages` that lists no fields crashed the harness | 0.6.0 | Mended |
| Thresholds in a query were never met | 0.6.0 | Mended |
| A query's `price >= 6.14` kept 6.11 | Within half an hour of the change that caused it | Mended |
| An output that lists no fields did not load | Likewise | Mended |
| A threshold behind `SELECT DISTINCT` left a right job inconclusive | Likewise | Mended |
| A join of 24 hours over few keys took about 50 s a trial, since a longer span adds events and pairs grow with their square | Likewise | Reported. The generator now gives a long join 3 hours and 200 keys, so it no longer shows this |

## With one fix taken out

Each row is one build of `0d6eedbe`, less a commit or with one condition set to false. Each case is right with the fix.

| Taken out | Case | Becomes |
|---|---|---|
| A constant keeps its digits in a query's filter | `5/query`, `36/query` | `FALSE_FAIL` |
| Aiming at a query's boundaries | `2/query.filter-bound`, `7/query.flag-bound` and three more | `FALSE_PASS` |
| That, and the aiming that it builds on | `7/stages.flag-bound` | `FALSE_PASS` |
| Each duration is outlasted, and `watermarks` is optional | `8/stages.join-bound`, `60/model.no-timer`; `12/stages` | `FALSE_PASS`; `REFUSED` |
| The rule for a key's order | `12/stages.reorder`, `35/stages.reorder` | `FALSE_PASS` |
| The rule for an upsert's deletes | `9/model.delete-first` | `FALSE_PASS` |

At first CI took the first two mutants of each kind. Without the rule for a key's order, both reordering ones still failed, by older rules. So CI takes all of those.

## Sweeps

The aim was 1,000 new jobs. **434 were swept,** on a machine that was busy with other work, with one mutant under each contract. The sweeps were stopped by the clock,
so a dozen of those jobs lack some of their cases.

| Build | Seeds from | Jobs | `PASSED` | `CAUGHT` | `UNCHANGED` | `BARRED` | Reported as wrong |
|---|---|---|---|---|---|---|---|
| `6f76ea5d` | 100001, 100101 | 215 | 633 | 563 | 2 | 2 | 0 |
| `a5ca1d42` | 200001 | 102 | 276 | 237 | 3 | 1 | 2 |
| `0bedd70f` | 300001 | 117 | 333 | 296 | 1 | 1 | 0 |

Both of the two were the generator's own mistakes: the first wrong guess below, and an `INTERVAL '150' SECOND` that Flink refuses. Since they were mended, one is `UNCHANGED` and the other `CAUGHT`.

On a MiniCluster with a real Kafka, and at `0d6eedbe`, 113 of 113 jobs committed the same keys and values as their trial with faults: 37 in SQL, and 51,512 rows in all. Those were the
jobs of seeds 50001 to 50170 that write to Kafka on Flink 2.3 and fit `compare`.

## Wrong guesses

- **Commit order is not a reader's order.** A reordering mutant passed, and its rows looked out of order. Two tasks' transactions had committed either side of a crash, but the rows lay in the
  topic as they were made. The verdict was right. The generator now sorts rows by their writes.
- A commit returns before the real broker has written its markers. The first comparison read 0 rows.
- A second input shares the first's keys only if it does not describe its key. An as-of join found no partner.
- With a key's events in one partition, no window of 20 s had three of them, and a filter on the count left no row. Such bounds now follow the window's size.
- An early timer hides in an upsert if the timer writes a row: the end of the input fires it, and only the last row counts.

## Not generated

Changelogs, chains, recorded inputs, nulls, nested fields, schema versions, Confluent's frame, Protobuf, processing time, broadcast state, SQL's temporal join and
top-N, XA, Iceberg and upgrades. No mutant has a wrong watermark. Jobs with an interval join assume `no-too-late-after-restore`, as do SQL's `HOP` and `SESSION` on 1.20,
and those with a table assume `fenced-store`.

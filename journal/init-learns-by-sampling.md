# `init` learns from what the job does with sample records

**Problem.** Of 25 public jars, none got a verdict from the draft of 0.6.0. Keys and times were guessed from names, the
format from the record class, and the draft lacked the cluster's checkpoint interval and the `assume` lines of its stand-ins.

## Options

| Option | Why not, or why |
|---|---|
| Better rules on names | An id is taken for the key, and `updateTime` for the event time. No list of names mends that |
| Read the selectors' bytecode | It ends at the first map that renames a field, and SQL's selectors are generated |
| Make objects by reflection, and call the selectors | It shows nothing of the bytes, and Avro and Protobuf each need their own code |
| **Make real records, and run the job's own code on them** | Chosen. The workload already writes every format, and the same run shows whether the job can read them |

Each candidate layout gets 24 records. The runner hands each to the deserializer, and on through maps, filters and assigners
to the key selectors. The key is the field whose value is in every key. The time is the field that equals every timestamp, and the
disorder is its distance to the watermark, so a generator of the job's own is measured too. Bytecode only proposes candidates: names
that are taken from a JSON tree, the parts of a split line, date patterns, and the constants that a field is compared with.

## What failed

- **A draft that the job cannot read gave `fail`,** as a crash loop. One job has Jackson's annotations and Flink's shaded mapper, which ignores them.
  Such a draft now has a `FILL_IN`, and does not load.
- **A timestamp from the clock gave `bad-watermark`,** since the draft stated a rule for a time that is in no field. Those windows are now unchecked stages.
- **One assigner for all samples gave a disorder of 0.** The old kind of assigner remembers its largest time. Each sample now gets a copy.
- **An open range for an integer key** (0 to 10^8) left a join with a field of 1 to 1,000 without a row.
- Flink opens a `FileSink`'s file system as it makes the graph, so the sketch puts a placeholder in each sink's place.

## What is assumed for the user

Assuming every hazard would give more verdicts, and `confirm` would then wave a shared static or a short time to live through.
So the draft assumes only what concerns Tidemark's own replacements. The guarantee is now copied from the sink. That makes a forgotten
`EXACTLY_ONCE` pass unless its marked line is read, but the old `exactly-once` failed every job that never meant it.

## Measured

54 jobs from 14 public repositories, chosen by a model: Flink's examples and training, a book's, cookbooks, and applications. Each got `init`, `confirm` and 4 or 6 trials
of 5,000 or 20,000 events. `init` was mended as they failed, and only those were run again, so this is no unseen sample and no single build.

| Result | Jobs |
|---|---|
| Pass | 17 |
| Fail | 21. Not each was traced. One was [false](bugs/one-task-compared-with-a-wider-run.md), and was not run again after its fix. One throws only because the draft has two ends for a ride, and `init` warns of that |
| Cut off after 100 s on a loaded machine | 3 |
| Inconclusive, or a draft with a blank | 7 |
| No draft | 6 |

Five of the 38 verdicts came from unchecked stages, which test only reads and commits. Of eight applications and lessons that were added late, five got a verdict at the first try.

## Still missed

Records whose fields depend on each other, such as a ride's start and end, need a generator. So does a filter on two bounds
in another method. Those jobs write no row or throw, and `init` says so.
A job that stamps its records by the clock is inconclusive, as no rule for its watermarks can be stated. Record headers are not learnt.

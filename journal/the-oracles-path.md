# What a record pays for in the oracle

**Problem.** The oracle took 8 of the 35 CPU-seconds of a warm trial of `exposure`, and 10.5 of the 40 of `flink-desks`, with 2 million events. [Flat rows](flat-stages.md) and [objects by their place in the log](records-in-flight.md) had left a flat profile.
The guess was that one copy of each rule serves all stages, so that its calls have several targets and the JIT cannot inline them. The aim was to halve the oracle by specialising it, with no second judge.

**Result.** That guess was wrong, and specialising gave nothing. Doing less for each step took a quarter off the oracle of `exposure`, and a sixth off that of `flink-desks`. **The aim is missed.**

## Roofline

`exposure` has 12.1 million steps and 672,000 rows. The floor counts only what any judge of these steps must do. Its first two lines are what making and decoding alone take in the profile, and the others are estimates. The other columns are rounded sums of the profiles' lines.

| | Floor, in seconds | Before | After |
|---|---|---|---|
| Make each event again | 0.25 | 0.35 | 0.25 |
| Decode and compare each row | 0.25 | 1.1 | 0.9 |
| Run the formulas | 0.15 | 0.45 | 0.35 |
| Write and read 480 MB of steps, at 10 GB/s | 0.1 | 1.1 | 0.8 |
| Three scattered lines of memory an event, at 120 ns and eight at a time | 0.1 | 1.45 | 1.2 |
| The rules, at 25 ns a step | 0.3 | 3.0 | 2.2 |
| Watermarks and the order of keys | 0.1 | 0.55 | 0.5 |
| **All** | **1.25** | **8.0** | **6.2** |

## The designs

The machine was busy, so the table has the oracle's CPU time for each second of the rest of the trial, without input, collector and compiler. Each figure is one profile of one warm seed of `exposure`. Like runs differ by about 0.01 to 0.02.
The rest lost its stack counters between the two rounds, so only figures of one round compare.

| First round | Oracle ÷ rest | Kept |
|---|---|---|
| As it was | 0.273 | |
| **A class for each instance.** A tool gave every rule, inlet, outlet, stream and deadline a subclass with a copy of all its methods, 20 classes in all. Each call then had one target, and each branch its own profile | 0.281 | No |
| **Forced inlining** of the tables, the inlets, the outlets and the deadline | 0.251, on a shared core | No |
| No fetching ahead at all | 0.279 | No |
| **One table for all waiting records,** with the shorter steps below | 0.215 | Yes |
| The same, with no fetching ahead | 0.224 | No |

| Second round | Oracle ÷ rest | Kept |
|---|---|---|
| As it was | 0.349 | |
| One table, and the changes to formulas and rows below | 0.267, 0.283, 0.284 | Yes |
| **No garbage for a hop.** A waiting record's holder is used again, which spares about half of the oracle's bytes | 0.280 | No |
| The JVM fetches 512 bytes ahead of each allocation | 0.277, and the trial was no faster | No |

| Third round, with 1 million events and two seeds | Oracle ÷ rest | Kept |
|---|---|---|
| All that was kept above | 0.230 | |
| Steps of four longs in place of five, no object for a join's partner, and no fetching for a record that is in hand | 0.234 | No |
| Fetching 48 steps ahead, and 512, in place of 128 | 0.243, 0.231 | No |

Forced inlining was not tried again after the methods that it helped had been shortened by hand.

### One table

Each inlet and each holding rule had its own map by lineage, so an event of `exposure` passed through five. Fetching ahead had to ask the step's rule which map to look in, in three passes of virtual calls.
Now all share `RecordsAtHand`. An event keeps its bucket from stage to stage, and one look at that bucket finds its record for any step. The table has a fixed size, where the maps had an array as long as each partition.

### What each smaller change gains

These are the seconds of the lines that changed, in the profiles before and after. Most are below the noise of a whole trial.

| Change | Job | Before | After |
|---|---|---|---|
| The table in place of the maps | `exposure` | 0.85 | 0.45 |
| The deadline leaves at once if no checkpoint was missed, reads the clock once for a checkpoint, and stops dividing once its times have no common step | `exposure` | 0.5 | 0.25 |
| A step is written into the log in place, and not through a copy | `exposure` | 1.1 | 0.8 |
| Ids that count up share a row, with a bit each (`PagedSet`). That also frees some 50 MB | `exposure` | 0.12, and its share of fetching | 0.03 |
| A lane is mixed only for a step that makes a row | `exposure` | 0.08 | 0.02 |
| A rounding divides longs, and not `BigDecimal`s | `exposure`; `flink-desks` | 0.09; 0.14 | 0.02 |
| A record's key is compared as bytes, and not through three strings | `exposure` | 0.21 | 0.06 |
| Avro's decimals and strings are written with no object and no move | `exposure`, input | 1.33 | 1.08 |
| Record keys are hashed, and JSON is scanned, a word at a time | `flink-sql` with a query | 4.16 | 3.54 |

The corpus had the same bytes before and after, in 399 verdicts of 222 jobs. Those are all under `stages` or a model, and some of each other contract. After the later changes, 205 verdicts of 119 jobs had the same bytes again.

## On an idle machine

These are CPU-seconds of a warm trial of 2 million events, on an AMD EPYC with JDK 17 and a profiler. Before and after ran alternately, three times each. Each figure is the mean of seeds 2 and 6, and ten trials ran at once on cores of their own.
Every trial passed, with the same output in both builds. The changes of the next section came later.

| Job | Oracle, before | After | Whole trial, before | After |
|---|---|---|---|---|
| `exposure` | 5.16, 5.11, 5.06 | 4.31, 3.79, 3.89 | 21.9, 22.6, 21.1 | 21.7, 19.6, 19.5 |
| `flink-desks` | 6.96, 6.64, 7.13 | 5.68, 5.85, 5.89 | 26.5, 25.2, 26.8 | 24.7, 25.4, 25.5 |
| `flink-sql` with a query | 2.75, 2.58, 2.52 | 2.02, 2.04, 1.97 | 17.2, 16.5, 15.9 | 16.4, 16.0, 15.4 |
| `breach-alerts` | 3.30, 2.45, 2.44 | 2.81, 2.39, 2.56 | 11.0, 8.7, 8.5 | 9.3, 8.2, 9.0 |
| `flink-json` | 0.78, 0.68, 0.78 | 0.74, 0.68, 1.00 | 6.9, 6.1, 6.4 | 6.5, 5.9, 8.4 |

By the medians, a whole trial of `exposure` is 1.12 times as fast, and the next two are 1.04 times. The ranges of all whole trials overlap. The last two jobs gained nothing that shows, though `FlatRow` was changed for the first of them.
The collector of `exposure` went from 1.05 to 0.7 s, and making its input from 0.9 to 0.7.

## Jobs that nobody had profiled

The two jobs above had been tuned for three releases. Profiles of a dozen other shapes, most from the generator, found more in ten minutes than the third round did.

| Shape | What it paid for | The oracle's seconds, before and after |
|---|---|---|
| `stages` with an upsert or an at-least-once output: `flink-risk`, 500,000 events | Such a trial keeps every step, with its task's number. That came from a hash map, and a task's hash walks the job's whole graph | 3.6, 1.7. The rest of the trial took 2.7 |
| The same | Each row was decoded twice, once as written and once as matched | 0.615 and 0.581 of the rest, which is within the noise. The second decoding had been a twentieth of the oracle |
| A model as a stage that emits for each event: a team's `order-throttle`, 1 million events | Streams, and a search for each field's name, for every record that it emits | 4.4, 3.7 |
| A seed of `flink-desks` with a long span | A stream whenever all of a task's channels went idle | 0.26 of 10. The change was not timed |

That `flink-risk` writes no record keys, so it fails as an upsert. It still runs to its end, and was only used for its path.

## Wrong guesses

- **"Calls with several targets are the cost."** Their stubs were 0.08 s of 7.6. The profile said so before the clones were built.
- **"Garbage is the cost."** A holder that is used again lies in the old generation, and misses the cache as often as a new one.
- **"Fetching ahead saves seconds."** It saves about what it costs. It is kept, since it gains a little with the one table.
- **"A small trial has a fixed cost in the oracle."** At 20,000 events the oracle took 0.09 of 1.27 s, which is a hundredth of its time at 2 million.

## What is left

No method has a twentieth of the oracle. A step costs about 370 ns, on a machine whose memory was shared with 31 other busy cores.
The floor needs rules that take a column of steps at a time. Each rule would then have a second path for the usual case, which is the second judge that we do not want.

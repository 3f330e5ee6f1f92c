# What the oracle pays beside a model and its stages

**Problem.** In jobs that nobody had tuned to, the oracle took 22 to 35% of a warm trial. The ceilings, with no oracle at all, were 1.3 to 1.5 times.

**Result.** It costs about 15% less in `attribution`, 18% less in `velocity`, a tenth less in `flink-desks`, and the same in `payouts`. That is 3 to 6% of the first three trials, so **the ceilings are far from met.**
The one large gain is that of [lost histories](lost-histories-on-a-copy.md).

## The whole

Each figure is one profile of seed 102, warm, with 2 million events and 50,000 keys. The machine was shared, and like runs differed by a tenth or more. So the table has the oracle's CPU time for each second of the rest of the trial, without collector and compiler.
The later builds also had other changes of this release, which may have made the rest cheaper. All digests were equal.

| Job | Before | After |
|---|---|---|
| `attribution`: two models, an interval join, sliding windows | 0.58 | 0.50 |
| `velocity`: a model with a list and a timer for each event | 0.63 | 0.59. In seconds 9.7 and 8.0, with 4.1 inside the model in both |
| `flink-desks` | 0.42 | 0.38 |
| `payouts`: a window and an as-of join | 0.35 | 0.35 |
| `visits`: sessions that are upserted. Only the last change below | 0.14 | 0.12 |

`exposure` has no model, no interval join and no sliding window, and was not timed again.

## What each change gains

These are the CPU-seconds of the lines that changed, in the same profiles. Most are below the noise of a whole trial.

| Change | Job | Before | After |
|---|---|---|---|
| A stage's model outlives a restart, and is not given every call again | `attribution`; `flink-desks` | 0.56; 0.61 | 0 |
| A key's text is numbered once, and so are a few symbols | `attribution` | 0.36 | 0.14 to 0.22 |
| A key's first timer and its unpaired records lie in the key, and `getLong` makes no box: the rest of `ModelRule` | `attribution`; `flink-desks` | 1.7; 1.5 | 1.6 to 1.8; 1.5. That run of `flink-desks` was a fifth slower throughout |
| The search for late updates leaves at once if no late event gave a row, and skips the keys whose rows are in order | `velocity` | 0.92 | 0 |
| The ledger pairs rows in the order that the comparison has sorted | `velocity` | 0.49 | 0.29 |
| A join's lists are fetched ahead, and a bookmark passes over the records that are too early: the join with all fetching, seeds 102 and 103 | `attribution` | 3.05, 3.70 | 3.04, 3.21 |
| A sliding window computes a record's terms once | `attribution` | 0.23, 0.29 | 0.20, 0.23 |
| Standing sessions are settled without a tree, or a second table of them all | `visits` | 0.78 | 0.41 |

The bookmark is for two large inputs, where each partner of a hot key went through a whole checkpoint's records. `RecordListsTest` counts what it passes over. No such job was timed.

## A model across a restart

A restart resets the static fields of all the user's code, and gives its enums other hashes. An instance from before it may then find nothing in its own maps. So a new one was given every earlier call, at each restart.

`SelfContained` now reads the model's classes. If they have only [primitives and literals](bugs/kept-model-loses-its-constant.md) in static fields, and use only the JDK's plain values and collections, the instance stays. **A model with an enum is still played again.**
Two other ways were weighed and not built. Sparing only models with no fields would have helped `attribution` and not `flink-desks`. A class loader of the models' own would spare enums too, but libraries and the hashes of records would still be reset under it.

## What lost

- **Packing the models' calls for the disk,** a column at a time, in the bits that each needs. The commit is "Pack the rows that are seldom read before they go to disk". Keeping the calls took 0.28 and 0.23 s before, and 0.43 and 0.31 with it.
- **A red-black tree of primitives for a key's later timers** was no faster in `velocity` than `TreeMap`, and fastutil's keeps 400 bytes of scratch space in each. Its AVL tree keeps 64, and took its place untimed.
- **Sliding windows by slices** were not built. Five windows for each pair, with their fetching, are about 5% of `attribution`. A slice would spare only a key's second and later records in it, whose rows are in the cache anyway.

## Wrong guesses

- **"The calls into models pay for reflection and for the sandbox."** There is no reflection, and the wrapper around a call does not show in a profile. The cost was the replay at each restart, and misses of the cache.
- **"Fetching a join's lists ahead saves their misses."** The join went from 1.8 to 1.0 s, and fetching from 1.3 to 2.1. [That was found before](the-oracles-path.md).

## What stands in the way

| Share of the trial | `attribution` | `velocity` |
|---|---|---|
| The user's model, with what it emits | 2% | 17% |
| Waiting for memory, in the loops that fetch ahead | 8% | 1.5% |
| The rules of stages | 11% | |
| Reading, hashing and pairing rows | 3% | 9% |
| Making events again | 0.5% | 2% |

No other method has 2% of a trial. As before, only rules that take a column of steps at a time could halve the rest, and each rule would then be written twice.

# Records in flight stay objects

**Problem.** After [flat rows](flat-stages.md), the judge of `stages` was still a fifth of a team's `exposure`, and made `flink-risk` cost 1.7 times its `window`. Each hop wrote a record into a row of some 160 bytes, and read it back into new objects.
An allocation profile put a sixth of all the trial's bytes down to that.

**Roofline.** `flink-risk` has nearly 5 million steps. A ratio of 1.1 leaves 130 ns for each, with the host's report. On the machine that we used, a load that misses its 1 MiB of cache takes about as long, and a window's step needs up to four.

**Decision.** A record that is on its way, or held by a join, stays the object that it is, and is found by its event's place in the log (`InFlight`). At each checkpoint, or past 32,768 in one place, such records become rows that spill. [All places now share one table](the-oracles-path.md#one-table).
**The judge costs a quarter less on `exposure` and `flink-desks`, and about the same on `flink-risk`.** So the ratio of 1.1 is still missed, and `window` keeps its own judge.

## What each step gains

The machine was busy, and one build's trials differed by a fifth. So the table has the oracle's CPU time for each second of the rest of the trial, without collector and compiler. Each figure is one profile of two warm seeds of 2 million events,
but for the first of `flink-desks`, which has one. The figures of `flink-risk` differ by no more than noise.

| | `exposure` | `flink-desks` | `flink-risk` |
|---|---|---|---|
| Flat rows | 0.305 | 0.476 | 0.62 |
| A record that goes on at once is never held, and an upsert's row is shown once | 0.288 | 0.411 | 0.69 |
| Objects in a hash map by lineage, in place of the first of those | 0.325 | 0.444 | 0.69 |
| Objects by the event's place, and the newest in hand | 0.263 | 0.382 | 0.65 |
| The objects are fetched ahead | 0.272 | 0.390 | 0.64 |
| The same without a cast, and less work for each row's key and order | 0.231 | 0.345 | 0.61 |
| `window`, for comparison | | | 0.10 |

In seconds, the oracle of `exposure` went from 5.9 to 4.5. Without a profiler, in two alternate runs of three seeds, `flink-risk` then cost 7.5 and 7.2 as `stages`, and 5.8 and 4.8 as `window`. That is 1.3 to 1.5 times, and the profiles say 1.45.

## Wrong guesses

- **"The copies are the cost."** Without any copy, but with a hash, the judge was slower. Tens of thousands of records are in flight, so even a small map misses the cache. Only the order of the log helps.
- **"Fetching ahead hides the objects' misses."** It did not at first. The cast from a generic map reads each object's header, so the loop that only collected them waited for each in turn.
- **"`flink-risk` will gain most."** An event makes one hop there. Its time goes to 30 minutes of windows and to totals, which have no place in the log, and so are hashed.

## Left to try

| | What the profile gives it |
|---|---|
| An index for each window's end, so that the open windows fit the cache and are dropped whole | A tenth of the judge of `flink-risk` |
| Take the events from the source, and not make them again | A twentieth, or a tenth with a user's generator. One that keeps state would then go unnoticed |
| A firing that carries its key's fields | A twentieth of the judge of `flink-risk` |

Together they would leave more than 1.3.

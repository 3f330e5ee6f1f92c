# A model is played once, and a comparison lets go

**Problem.** The oracle took 36% of a team's job under a model (alerts on three breached minutes, Avro), 25% of `flink-json/compare.yaml`, and 19% of `flink-sql/query.yaml` beside the query itself.

## What each change gained

These are shares of the trial's CPU, from profiles of one to four seeds on a busy machine. No change was timed alone. The trial shrank meanwhile, so a later share is of less.

| Change | Job | Before | After |
|---|---|---|---|
| The run that predicts the rows also notes their deadlines, order and calls. `ModelRows` and `LateUpdates` each played the model again | Alerts | 30% | 15% |
| A model gets one `String` for each key, and its timers hang on that key | Alerts, in the model's own code, each run | 8.5% | 6% |
| A row whose schema is the contract's is not searched for nulls and symbols | Alerts | 1.2% | 0 |
| `Inputs` keeps its readers, and built one for each event | Compare | 4.3% | 0 |
| A stamp takes the time that was just read, and notes only a new least shift | Compare | 4.5% | 1.1% |
| A tombstone has no value, so none is read. Each threw an exception | Query | 7.6% | 0 |
| An upsert's record key remembers a hash, and no map of fields | Query | 5.9% | 3.4% |

A finished execution of a comparison no longer holds its tasks. The peak live heap at full size is 191 MiB for the alerts, 198 for the comparison and 333 for the query.

## What failed, or was left

- **Reading 64 keys ahead** cost 1.6%, to save a lookup of 1.9% and a string's miss of 0.7%. That is within the noise.
- **`Schema.equals`** never held, since generated classes add `avro.java.string`. The parsing forms are compared instead.
- **Keeping each arrival's values** would save making the event a second time, 4%, for about 190 MB. Not built.
- **Playing key by key** would keep a model's maps in the cache. But a model may relate keys, and sees their order.
- **Spilling `RowTable` and `WriteLog`.** Rows are paired in the order of their hashes, which would read pages at random. They fit at full size, and grow in step with the rows.
- **Moving an upsert's last row and `LateUpdates` into the ledger.** A search over races needs the last rows of hundreds of predictions, before any is posted. They stay as [the table](one-ledger.md) has them.

## The targets are missed

Both builds ran at the same time, at 2 million events, with a load of 150 on 32 cores. That is one run, with this release's other changes of that day.

| CPU-s a trial | Seeds | 0.6.0 | Now | Gain | Target | The oracle's share now |
|---|---|---|---|---|---|---|
| Alerts | 4 | 18.9 | 11.5 | 1.6 | 3.5 | 32%, of which the user's model is 9 |
| `flink-json/compare.yaml` | 4 | 11.5 | 10.4 | 1.1 | 1.45 | 13% |
| A desk's profit in SQL, compared | 2 | 39.0 | 33.4 | 1.2 | 2 | No part above 1% |

Digests were equal, but for the one seed of the alerts that [draws a span](seeds-draw-spans.md). With no oracle at all the alerts would gain 2.4, so the rest lies in the host and in making events, which happens three times.

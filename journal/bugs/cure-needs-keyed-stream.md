# The cure for a reopened window could not be applied to a window join

Status: fixed in 0.6.0.

Found by a model, using the product. `join().window()` and `coGroup().window()` fail with `window-reopened`, and the cure named `WatermarkGuard`, which takes a keyed stream. Those two key their inputs inside Flink.

**Fix.** The manual gives the form that Flink itself turns them into: a union of tagged records, one `keyBy`, and a window, which can be guarded. The cure that `explain` gives points to it. A guard on each input would not do: there
is a shuffle after it, on which an event can overtake the restored watermark.

**Test.** `GuardedCoGroupIT`: the `coGroup` fails, and the rewritten job passes.

**Cost.** The rewritten window has another state type, so a running job must be drained before it changes.

## The other cures

We asked of each cure that `check` and `explain` give whether it mends the job, or only the verdict.

| Cure | What was wrong |
|---|---|
| Set `TZ`, `LANG` or `state.backend.type` in the spec | That changes only the trials. The cure now says to set it where the job is deployed |
| Make each write idempotent, against a dead task's call | An idempotent upsert can still land last, with an older total. It needs a condition |
| Set a transactional id prefix | On a running job, transactions under the old prefix stay open unless it is stopped with a savepoint |
| Give every operator a uid; give the key a stable `hashCode` | On a running job both lose the way to its state |
| Any class named `WatermarkGuard` took the hazard off `check`'s list | That included 0.4.0's lossy copy. Only the artifact's class counts now (`CalledHazardsTest`) |

Apart from the last, these are changes of wording, made by reading. We ran none of them on a cluster.

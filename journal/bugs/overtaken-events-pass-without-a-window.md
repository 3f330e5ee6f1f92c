# Events that a watermark overtook were lost unseen under a model, a query and `compare`

Status: fixed in 0.6.0.

**Found.** By a model, trying what [the fix for unaligned checkpoints](watermarks-in-flight-not-replayed.md) had left.

**How it showed.** A plain window is rescaled eight times from unaligned checkpoints. Under `window`, 6 of 24 trials fail. Under `model`, a stage's model and a query, all 24 passed.

**Cause.** There were two. A model is told the watermark that each event met, so it dropped what the job dropped, and nobody asked why the event was late.
And a comparison kept its backlogs below a third of the idleness timeout, which is too short for a watermark to pass a window.

**Fix.**

| Contract | Now |
|---|---|
| `model`, and a stage's | Late events with no excuse are noted. If there are any, the model runs once more, with watermarks that wait for them. They are `lost` if it then gives a row that it did not give before. So a model that takes late events in good part still passes |
| A query, `compare` | Backlogs are as long as under other contracts, since a source under backpressure does not go idle. They stay short if a task after a shuffle makes watermarks |
| `compare` | A difference need not come about again at other paces, if an event was seen behind an inherited watermark. The runs without faults must still agree |
| An interval join under `stages` | An overtaken partner is `lost` too, as it is under `window`. This was found by reading, and has no test of its own |

The same six seeds now fail under a model and a query, and a seventh under the query. Under `compare` five fail and two are inconclusive.

**Test.** In `WatermarksInFlightIT`: `aModelThatDropsTheEventTooIsNoExcuse`, `aModelThatTakesItInGoodPartPasses` and `aComparisonFindsItToo`.

**Cost.** Traces of comparisons with unaligned checkpoints change. A trial with an overtaken event runs its model twice more.

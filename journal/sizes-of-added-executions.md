# The size of an execution that Tidemark adds

**Problem.** A gate of 20,000 trials ended with a tail of 150 s. Its last seeds had three or four executions in a row, each with all 2 million events. Only a guess had a budget in steps.

## A census

A patched build printed each execution of each seed. These are trials of 10,000 events, which show the kinds, before any change.

| Job | Seeds | Executions beside the seed's own |
|---|---|---|
| `payouts`, `best-sellers` | 500, 64 | None |
| `flink-sql`, `flink-risk`, `flink-visits`, `exposure` | 64, 64, 64, 38 | None |
| `attribution`, `flink-desks`, and an early form of `velocity` | 64, 64, 200 | A guess in one seed of seven. In a large spec it comes beside the seed's own |
| `couriers`, `desk-pnl` under `compare` | 43, 40 | [An early end](an-input-that-ends-early.md) in one seed of four |
| `flink-jdbc` | 39 | In half of the seeds, all of it again, [to judge rows by their values](judging-twice.md) |
| A timer that waits for a quiet key, with 500 events for each key | 5, at 1 million events | One or two longer spans in every seed |

Two more showed only at full size or in the code. A guessing seed ran its own execution twice if it was recorded, since the recording saw the guess. And a comparison near [a change of the clocks](summer-time.md) ran four times.
`QuietKeys` has 2,000 events, and is no part of the tail.

## Decision

`Sizes` gives an added execution 200,000 events, over fewer keys in proportion, so that each key has the traffic that the spec gives it. It has more if an input would otherwise go idle. If it ends in doubt, all events decide.
A span that a seed draws for its own execution keeps all events. Any longer span has a budget in steps, and gives way to a smaller execution and to the spec's own span.

The figures below are CPU-s of the whole process, on a crowded machine, one run each. All are **scaled down** unless they say 2 million events.

## Two designs for further spans

The job has a timer of 30 minutes that waits for a quiet key, and 1 million events over 2,000 keys. The seed's own execution costs about 14.

| Design | Mean of 5 seeds | A bug at every timer | At one in 1,500 |
|---|---|---|---|
| Before: up to three spans, with all events | 35.7 | 6 of 6 seeds | 4 of 6 |
| One span, at once 512 times as long, with all events. Its commit is "Try one further span with all events, in place of three small ones" | 25.0 | Not run | 6 of 6 |
| **Up to three spans, with 200,000 events** | **21.0** | 6 of 6 | 5 of 6 |

The second design is closer than I expected, since sparse events make this job cheaper. But it costs a whole execution at any size, where the third costs the same at 2 million events as at 1 million.
It also leaves out the spans between, and starves an input that 8 times the span would keep awake. A failing seed, with its controls, went from 46 to 23 under the third.

With all events, 8 times the span let a few timers fire, so the stretching stopped before the rare bug showed. That is luck, and no merit of small executions. **A bug at one timer in 50,000 that only an added span shows is now caught less often in a trial,** in proportion to the keys.

## What each other change gains by itself

| Change | Job | Before | After | Detection |
|---|---|---|---|---|
| The seed's own execution comes before a guess | An early form of `attribution`, 2 million events, recorded | 41.5 and 36.3 | Less by 15.9 and 14.9, which the repeat cost | The same executions |
| A large spec's guess has 50,000 events, and had 200,000 | A model with 30 days, against a job with 20 | 20 for a failing seed | 12 | 8 of 8 guesses, before and after. The same if one event in 1,000 has the bug |
| An early end at a restore is asked of 200,000 events | `desk-pnl`, 2 million events, seed 1604: the added execution alone | A fifth of 26 and a start, by estimate | 3.2 | A job that buffers 20 rows outside its state, at 600,000 events: 8 of 8, before and after |
| Fewer events are asked first whether summer time moves rows | The job of `SummerTimeIT`, 1 million events | 4 executions with all events | 2, and 3 with a fifth | A moved hour fails as before |
| `Foresight`: 2,000 events of the same seed show that its sink buffers | `flink-jdbc`, 200,000 events, 8 seeds side by side | 14.6 | 11.8 | Both digests are the same. Only a pass is taken from it |
| [A standstill ends the stretching](bugs/longer-spans-repeat-a-stalled-seed.md) | | 4 executions | 1 | The timer stays owed |

Under `Foresight` the seeds that buffer went from 14.7 to 7.7. The others pay about 1 for the small execution.

## Wrong guesses

- I took a guess of a tenth of the events to cost a tenth. It cost half: each sparse event has ticks, watermarks and idleness of its own, about 40 microseconds against 8. Its profile is flat, so it was made smaller.
- For an early end, I first ran the smaller input whole, to learn when it restores. With its two starts that cost 8.8, and gained nothing, since a first restore comes early.
  The smaller input now ends at the seed's own time. In 2 seeds of 6 it restored at another, and ran once more.
- I moved every early end to the smaller input. A sink with no guarantee was then caught in 3 of 6 seeds, where it had been in 4: what is in flight at a kill differs between executions.
  A seed that has left a write open now keeps all its events for that, as before.
- I meant to stop once a stretch met no new target. The quiet key above gains nothing at 8 times the span and fires at 64.

## What stands in the way

- **The seed without shortcuts** is now the dearest kind that was measured: 2.3 times the median of `best-sellers` before its join grew, and about 2.4 times a plain seed of `exposure`, both at 2 million events. A seventh to a sixth of it is the collector.
  The rest is Flink's own serializers, heap backend and Kafka reader, which are what that seed is for. Nothing was changed there.
- A seed of `velocity` that copies state cost 82 and 117, where plain ones cost about 35. That was before this release's work on state.
- No run of 1,000 full-size seeds was made for this page, so a rarer kind of dear seed may exist.
- A budget in steps bounds work, and not memory. A drawn span with all events can still fill the heap before it is spent. An ending that depends on the machine must not pick the next execution, so that trial stays inconclusive.
- A failure over a drawn span still has its controls with all events.
- A DataStream job under `compare` runs twice by design, and a job that computes with the digits below a millisecond runs again without them.

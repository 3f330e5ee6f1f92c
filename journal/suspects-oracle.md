# The oracle's suspects

A model tried each suspicion that earlier rounds had left about the oracle. Runs are small unless they say otherwise: 300 to 6,000 events, on the real Flink host.

| Suspect | What was run | Result |
|---|---|---|
| Under `values-only`, totals 5, 7, 5 pass without the last after an interval join | Generated histories whose partners look alike | Showed. [Mended](bugs/alike-partners-hide-lost-total.md) |
| An upsert's rolled-back last row is held only to its count | A scripted job whose lost and zombie rows are changed | [Mended](bugs/zombie-rows-unchecked.md): it must be right for its history |
| Dead letters' content is neither read nor listed | `ScopeIT`, in the first pass | Listed. The contract has no formulas for them, and only each one's event is checked |
| Dead letters of an input that no stage reads fail a right job; a null `prefer` beats negative values | `SideInputsTest`, in the first pass | Showed. Mended |
| No event is aimed at a stage's join bounds or calendar | Counted the events of 20 seeds | Showed. [Mended](bugs/stage-boundaries-never-met.md) |
| The lineage count overflows in deep roll-ups | Four sliding windows on each other, each of 20 slides, so that totals hold over 2²⁴ events. 2 trials | Passed, after the first pass's change |
| `compare` fails a right job whose rows depend on a rare order | `coincidence` at a rarity of 30, 100 trials | None failed, and 8 were inconclusive. It is sampling, as the manual says |
| A generator that is random after its first 256 events gets the job blamed | Such a generator, 6 trials | Showed. [Mended](bugs/generator-turns-random-later.md) |
| A right function that adds up before a window is `lost` | Such a job, 12 trials under each of `window` and `stages` | Showed. [Mended](bugs/sums-before-the-window-are-lost.md) |
| Calcite differs from Flink in further ways | 71 expressions and queries through both | Showed. [Mended](bugs/query-types-differ-from-flink.md) |
| Narrow races end inconclusive under `compare` | The reference with `no-alignment`, 40 trials of 20,000 events | The run failed: 3 trials failed, and 5 were inconclusive. One trial cannot tell a race from a rare order |
| A wrong upsert under `model` is inconclusive once an event was late | An unfenced sink with two zombies, 60 trials | Showed. Failures went from 5 to 9, and inconclusive trials from 5 to 1. Without zombies 150 of 150 pass |
| Many racing timers end inconclusive | Time-outs on 200 keys, 40% of events too late, timers lost at a restore. 60 trials | 48 failed and none was inconclusive. Its right twin passed 60. A model whose keys depend on each other was not run, but for `TimerRacesTest` |
| A function that holds, drops and repeats records ends inconclusive | Such a function, 12 trials, and one that also changes them | 11 failed. With the change all 12 were inconclusive, and name the operator: it looks like a right one that adds records up |
| Rows that are lost while a long timer is set end inconclusive | A job that drops rows and holds the rest for 3 h, 6 trials | All inconclusive, with the cure. Until the timer fires, a lost row and a held one look the same. At 20 minutes it fails (`HeldByTimersIT`) |
| A standard trial exhausts the heap under `stages`, a model, or with a hot pane | One trial each of 2,000,000 events at the default heap: `flink-desks` and a model with 50,000 keys, and one key with 15% late | All passed. I did not try a heap of 512 MiB |
| `explain` gives a wrong cause for a new bug | Three failures of two new bugs: a zombie's rows, and spread updates | `zombie-write` twice, and `unknown`. None was wrong, but three cannot measure a rate of 1 in 20 |
| `shrink` slips to another bug | A scripted lab with two bugs | Showed. [Mended](bugs/shrinking-slips-to-another-output.md) for another output or stage |

Right jobs under zombies, after the oracle began to judge their rows: over 2,000 trials of sums, sessions, time-outs and the examples, under `window`, `stages` and `model`. All passed.

# Suspected bugs about time, tried

A model tried each. "Real" means a MiniCluster on one machine, with a scripted source and no part of Tidemark. Those programs were not kept.

| Suspect | What was run | Result |
|---|---|---|
| Watermarks in flight are not saved by an unaligned checkpoint | Real, Flink 2.3.0: a plain window, restored with fewer tasks | **A false pass.** [Mended](bugs/watermarks-in-flight-not-replayed.md) |
| Event-time timers beyond the span bar nothing | Trials of a job whose timers are a day ahead, and emit nothing | **It passed untested.** [Mended](bugs/long-cleanup-timer-passes.md) |
| SQL's `TUMBLE` fails with unaligned checkpoints | Real, 1.20.3 and 2.3.0. One of two window tasks has a backlog. A checkpoint, a crash, and then a late event for each of ten keys | Confirmed on both: the faster task's three keys get a second row for a closed window. With aligned checkpoints none does |
| `SESSION` fails on 1.20 | Real, both. A session fires. A checkpoint, a crash, and a late event inside it | Confirmed: 1.20.3 writes a second session, and 2.3.0 drops the event. `TUMBLE` drops it on both |
| `HOP` fails on 1.20 | The same, with an event that is late for the first of its two windows | Confirmed: 1.20.3 fires the closed window again, with 12 after 5. 2.3.0 does not. An event that is late for both is dropped on both |
| JDBC's `deadlock` | Real, 1.20.3, `JdbcSink.exactlyOnceSink` of connector 3.2.0, PostgreSQL. Upserts of five keys, and a checkpoint each second | Confirmed with a batch size of 1: after the first checkpoint the task waits for its own prepared row, and nothing is committed in 45 s. With distinct keys it takes 41 checkpoints. With the default batch, with or without a flush timer, it did not hang in 45 s without faults |
| The toolkit's `Alignment` can deadlock if an id is skipped | 30 trials of 400,000 events of the reference pipeline, with one source patched to skip every third checkpoint | No hang. A unit test shows the barrier that one would need. [Mended](bugs/alignment-drops-stale-barrier.md) |
| Two outages back to back never add up against a transaction's time-out | 60 trials with eight crashes each, of a job whose time-out is 15 minutes | True: all pass with `longest-outage: 10m`, and 16 fail with `20m`. Not changed. No time-out outlasts any number of outages, so the spec must bound their sum, and that key does. The manual now says to count them as one |
| Clocks differ by only 50 ms, which the fence in `examples/flink-jdbc` relies on | 100 trials of that example, on a build patched to a difference of ten minutes | True: one loses a row, and that seed passes unpatched. Not changed. No trial tests clocks that are further apart than a restart is long. The manual says so, but a verdict does not |

## Right jobs, at length

**Rows that wait.** Seeds 0 to 999, of 500 events, with the default faults. One job holds each row for processing-time timers of 5 and 30 seconds. The other leaves a refused commit
for its next checkpoint. `GentleEndIT` has both with three seeds.

| Passes, of 1,000 | `window` | `stages` | `model` | Query | `compare` |
|---|---|---|---|---|---|
| Timers, before these fixes | 1,000 | 1,000 | 1,000 | 983 | 988 |
| Timers, after | 1,000 | 1,000 | 1,000 | 1,000 | 1,000 |
| A later checkpoint, before | 1,000 | 1,000 | 1,000 | 983 | 986 |
| A later checkpoint, after | 1,000 | 1,000 | 1,000 | 1,000 | 1,000 |

Both "after" rows were run again once [timers were told apart by line](bugs/short-cleanup-timer-passes.md). The others were inconclusive, because [the input made events late](bugs/sparse-partition-late-under-compare.md).

**Drafts.** `init` drafted `stages`, `--window` and `--compare` for windows of a second, an hour, a day and a week. Only the marks were deleted, and the formulas of `--window` filled in.
At parallelisms of 1, 4 and 12, each of the 36 passed 32 of 32 trials of 20,000 events, before these fixes. After them, the 24 of `stages` and `--compare` passed 6 of 6.
`DraftedWindowsIT` keeps the twelve of `stages`, with one seed of 2,000 events.

**Jobs near the new rules.** `examples/flink-desks` passed 120 of 120 small trials. A model stage with a hold of 15 minutes passed 150, and a job with that hold and a daily timer 200 under `stages` and 200 under a query.

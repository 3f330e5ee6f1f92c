# Keys, timers and snapshots of jobs that we had not tuned to

**Problem.** Apart from [its copies](cheaper-copies-of-state.md), state is 12% of a plain seed of `velocity`, 19% of `payouts` and `best-sellers`, 26% of `attribution` and 36% of `flink-visits`.
That counts each sample under a frame of `state` or `storage`, so it includes the first wait for a job's own value. No method has 5%.

**Method.** async-profiler, one run each, on a machine with a load of about 40 on 32 cores. Like runs differ by about 5% there, so trust the shares more than the seconds. No change altered a digest.

## Kept

| Change | Job | Before | After |
|---|---|---|---|
| The stack is walked for at most 2,048 waiting timers of a length | A timer of a day for each event, at a quarter of full size | 15.7% | 3.3% |
| | `couriers`, at a quarter of full size | 3.2% | 1.7% |
| SQL's keys are packed as strings are, and restored as they lie. Rows behind its interval join skip Flink's copy | `best-sellers`, seed 17, not side by side | 45.7 CPU-s, of which the collector 3.8 | 40.5, and 2.5 |
| Without shortcuts, a large state of numbers under SQL's keys is written only for a restore | `best-sellers`, seed 16, cold, not side by side | 112.9 | 105.8 |
| A seed that copies compares SQL's map keys where they lie | `best-sellers`, seed 3 | 1.6% | Not profiled again |

The two changes of the second row were timed only together. The copy had been 1.7% of a trial, and writing and restoring snapshots 1.7%.

**Timers.** A timer's line is found by a walk of the stack. That was done for every timer of an operator while any of its lines was untested, which a timer of a day is throughout.
Only the earliest waiting timers can test such a line, so `StackWalks` follows 2,048 of each length, and another whenever one fires or is deleted. Beyond those it samples, as it always has once all lines are tested.
So a rare line can go unseen behind a common one of about its length, now also while the common one is untested. The first 256 timers within each doubling of length are always traced.

## Lost

| Design | Commit | Result, side by side at full size |
|---|---|---|
| All panes hold one instance of a key, so that sliding windows compare by identity | "Try: one instance of a key for all panes" | State in `attribution` went from 27 to 29%. Finding the shared instance costs 0.9%, and the comparisons stayed at 1.4% |
| Timers read ahead every pane that the last one used, and SQL's keys down to their bytes | "Try: read ahead every pane that the last timer used, and SQL's keys to their bytes" | State in `best-sellers` went from 24 to 25%. The comparisons' 1.9% moved into reading ahead |

We guessed that reading ahead was slow because its batches were small. They are not: 87% of the slots that `attribution` reads ahead come in batches of 32 or more.

## What stands in the way

- **A plain seed waits for memory.** `attribution` reads 16 million slots ahead, at about 80 ns each for the key, the cells and their values. Like [the earlier tries](timers-and-sessions-in-rows.md), ours only moved that wait.
  A key's bytes in its row would spare two of a look-up's seven lines, by estimate 2% of a trial. That was not built.
- **Sessions** look a record up three times in one cold pane, which is 6% of `flink-visits`. Nothing was tried.
- **The seed without shortcuts** still costs two to three times a plain one. In `payouts` that is spread over Flink's own paths: 9% for bytes on the edges, 6% for snapshots, 4% for Avro's copies.
  In `best-sellers` the collector takes 15 CPU-s, nearly all in young collections. Flink's heap has six objects for each id, and each restore makes them again.

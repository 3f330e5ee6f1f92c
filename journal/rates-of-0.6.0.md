# Rates of 0.6.0

About 300 fixes went in after 0.5.0, and many of them made the oracle stricter or changed the faults. Each had its own right twin, of a few trials.
Nobody had asked whether the examples still pass thousands, or whether the planted bugs are still found as often. A model ran both.
**No right trial failed or was inconclusive, and no rate fell by more than chance.**

The build was `fdffe40e`, harness 0.6.0+43. Each command had three runners of 1 GiB, and two or three commands ran at once, on a machine of
32 cores whose load was between 25 and 125. So the seconds below are no measure of speed.

## Right jobs

`tidemark run SPEC --trials 2000 --seed 1799342508000`, with 20,000 events and 500 keys, or the spec's own size where that is small.
The first seed came from the clock. No example's spec has changed since 0.5.0, so none has a new `assume` line. Each run rechecked 20 passes in another process, with no alarm.

| Spec | Passed | Seconds |
|---|---|---|
| `reference`, `field-reports`, `sliding`, `sessions` | 2,000 each | 53, 49, 72, 73 |
| `flink-risk`, `flink-json`, `flink-visits` | 2,000 each | 360, 323, 463 |
| `flink-jdbc`, `flink-desks`, `flink-sql` | 2,000 each | 793, 1,098, 1,012 |
| `flink-json/compare`, `flink-sql/compare`, `flink-sql/query` | 2,000 each | 276, 1,187, 722 |

No failure in 2,000 bounds a spec's false failures at 0.15% of trials, with 95% confidence. A gate of 20,000 trials could still meet some.

New rules for overtaken events, lagging watermarks, timers and an upsert's last rows landed meanwhile. So each of the 13 specs ran again on `5f054461`,
**scaled down** to 400 trials, from seed 1799346200000. All passed. The rates were not measured again on that build, but for `exact-notice` below.

## Planted bugs

The commands and today's figures are in [the manual](../docs/detection.md). The seeds are those of 0.5.0's figures, from 1. Those figures were
taken from its manual, and not measured again. Every control passed, and no trial of a bug was inconclusive.

These are all that fell:

| Bug of `reference` | Trials | 0.5.0 | Now |
|---|---|---|---|
| `exact-notice` | 300 targeted; 300 random; 50 standard | 90; 45; 15 | 80; 42; 13 |
| `abort-discards` | 300 targeted; 50 standard | 56; 11 | 54; 10 |
| `rescale-drops-pending` | 300 targeted | 18 | 17 |
| `swallowed-commit-error` | 50 standard | 8 | 7 |
| `idle-under-backpressure` | 300 random | 31 | 29 |

Of the field reports, `idle-until-watermark` went from 96 to 93 of 200. No bug of `flink-risk`, `flink-json`, `flink-jdbc` or `flink-desks` fell.
The largest fall is that of `exact-notice`, so it ran on 1,116 further seeds, from 301, which is three rounds of the cells.
0.5.0 caught it in 268, and `5f054461` in 256. That is 24.0% against 22.9%, with intervals of about 2.5 points each way.

The largest rises are `retry-finds-no-rows`, from 54 to 81 of 200, and `transaction-id-reuse` under random faults, from 4 to 15 of 300.
Most bugs that need only a restart gained 2 to 6 points under the targeted search. We did not trace these to their changes.
`flink-sql`'s five mistakes had no figures before. With crashes alone, `gap-loss` gave the very counts of 0.5.0.

## Not run

- `soak`, but for what `DetectionIT` runs, and runs of 20,000 trials. The manual's figures for those are marked as 0.5.0's.
- The tutorial's job, which has no spec under `examples`, and `flink-sql` on Flink 1.20.
- `hash-as-key` at the standard size, the planted bugs under `compare`, and the sweep of `shrink`.

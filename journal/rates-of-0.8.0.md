# The planted bugs' rates in 0.8.0

**Question.** Inputs, faults and rules changed after [0.7.0](rates-of-0.7.0.md), and some frozen seeds of the corpus turned. Does any bug hide better?
A model compared the two builds on the same seeds, **scaled down**. No rate clearly fell. Runs this short would show only a large fall.

## The corpus's seeds

`checks/corpus/run --against RELEASE --seeds N --by-job JOB`, with the release 0.7.0 and `391688dd`. The counts are of trials that did not pass.

| Job | What turned | Seeds | 0.7.0 | Now | What we did |
|---|---|---|---|---|---|
| `example-reference/gap-duplicate` | 4 passes | 200 | 96 | 95 | Took seed 5 |
| `example-reference/swallowed-commit-error` | 9 passes | 200 | 16 | 15 | Took seed 20 |
| `example-flink-risk/swallowed-commit-error` | 0 passes | 40, from the table below | 4 | 4 | Took seed 20 |
| `jdbc/unconditional-upsert` | 1 fails | 24 | 5 | 9 | Kept both seeds: the job is wrong |
| `cluster-mistakes/cached-format` | 11 passes | 200 | 30 | 24 | [Mended the watcher](bugs/seldom-used-format-passes.md): 40 of 40 |

The reference's seeds moved with `crossed-partners`, a new edge case that reorders a join's partners in half of all trials. 101 of the 200 traces differ.
With `--set workload.edges.crossed-partners=0`, seeds 4 and 9 fail again, with the very trace digests of 0.7.0. Our first guess, the rescale that each four seeds now get, was wrong.
The same setting brings back the failure and the frozen digest of `flink-risk`'s seed 0.

Of the upsert's 24 traces 13 differ, and no seed turned that kept its trace. Seed 1 still fails with all seven new edge cases off, so they are not the cause. We did not find the change that is.

## Planted bugs

`tidemark bugs examples/NAME/tidemark.yaml --seed 1 --random-trials 0 --trials N`, with each build's own examples and two runners of 1 GiB.
`reference` and `field-reports` had 6,000 events and 100 keys, `flink-sql` and `flink-changelog` their specs' sizes, and the others 4,000 events and 100 keys.
Most of these are smaller than [the manual's](../docs/detection.md#rates), so the rates are not comparable with those. Every control passed. Bugs with equal counts share a row.

| Example | Bug | Trials | Caught by 0.7.0 | Now |
|---|---|---|---|---|
| `reference` | `gap-duplicate` | 124 | 55 | 55 |
| `reference` | `gap-loss` | 124 | 55 | 58 |
| `reference` | `recommit` | 124 | 110 | 110 |
| `reference` | `commit-on-snapshot`, `side-output-unguarded` | 124 | 65 | 65 |
| `reference` | `exact-notice` | 124 | 33 | 33 |
| `reference` | `abort-discards`, `no-alignment` | 124 | 23 | 22 |
| `reference` | `resend-on-lost-reply` | 124 | 14 | 14 |
| `reference` | `swallowed-commit-error` | 124 | 12 | 11 |
| `reference` | `transaction-id-reuse` | 124 | 30 | 29 |
| `reference` | `rescale-drops-pending` | 124 | 7 | 7 |
| `reference` | `no-final-commit`, `max-watermark` | 124 | 123 | 123 |
| `reference` | `offset-off-by-one`, `timers-not-restored`, `join-state-not-saved` | 124 | 116 | 116 |
| `reference` | `snapshot-aliasing` | 124 | 98 | 99 |
| `reference` | `watermark-not-restored` | 124 | 64 | 64 |
| `reference` | `lateness-off-by-one` | 124 | 97 | 97 |
| `reference` | `late-dropped`, `late-both-routes`, `update-added-twice`, `unit-ignored`, `default-lost`, `fields-by-position` | 124 | 124 | 124 |
| `reference` | `idle-under-backpressure` | 124 | 20 | 20 |
| `reference` | `negative-time` | 124 | 34 | 34 |
| `reference` | `dedup-by-value` | 124 | 85 | 85 |
| `reference` | `rollback-misreads-state` | 124 | 50 | 53 |
| `field-reports` | `quiet-offset-forgotten` | 124 | 1 | 1 |
| `field-reports` | `split-counts-once-heard` | 124 | 7 | 8 |
| `field-reports` | `idle-until-watermark`, `decoder-poisoned` | 124 | 56 | 56 |
| `field-reports` | `hash-as-key`, `partial-end-commit` | 124 | 0 | 0 |
| `field-reports` | `state-dealt-round` | 124 | 24 | 30 |
| `field-reports` | `old-versions-cleaned`, `watermark-one-ahead` | 124 | 124 | 124 |
| `field-reports` | `union-state-kept` | 124 | 49 | 46 |
| `field-reports` | `retry-finds-no-rows` | 124 | 55 | 54 |
| `flink-risk` | `gap-duplicate` | 40 | 21 | 23 |
| `flink-risk` | `gap-loss` | 40 | 22 | 21 |
| `flink-risk` | `recommit` | 40 | 40 | 39 |
| `flink-risk` | `commit-on-snapshot` | 40 | 26 | 25 |
| `flink-risk` | `resend-on-lost-reply` | 40 | 5 | 5 |
| `flink-risk` | `swallowed-commit-error` | 40 | 4 | 4 |
| `flink-risk` | `side-output-unguarded` | 40 | 16 | 13 |
| `flink-risk` | `no-alignment` | 40 | 10 | 12 |
| `flink-risk` | `join-state-not-saved`, `late-dropped`, `update-added-twice`, `unit-ignored`, `default-lost`, `shared-transactional-prefix` | 40 | 40 | 40 |
| `flink-risk` | `watermark-not-restored` | 40 | 18 | 19 |
| `flink-risk` | `lateness-off-by-one` | 40 | 33 | 33 |
| `flink-risk` | `dedup-by-value` | 40 | 30 | 30 |
| `flink-risk` | `leaky-guard` | 40 | 6 | 6 |
| `flink-sql` | `default-guarantee` | 20 | 17 | 17 |
| `flink-sql` | `machine-time-zone` | 20 | 15 | 15 |
| `flink-sql` | `hasty-watermark`, `sum-distinct` | 20 | 20 | 20 |
| `flink-sql` | `at-least-once-checkpoints` | 20 | 5 | 5 |
| `flink-changelog` | `resends-counted`, `tombstone-parsed`, `old-key-kept`, `added-column-null`, `rebalanced`, `ordered-by-time`, `delete-wins-tie` | 16 | 16 | 16 |
| `flink-changelog` | `no-materializer` | 16 | 15 | 14 |
| `flink-changelog` | `snapshot-skipped` | 16 | 6 | 6 |
| `flink-jdbc` | `additive-upsert`, `first-row-wins`, `plain-insert`, `swapped-columns` | 20 | 20 | 20 |
| `flink-jdbc` | `unconditional-upsert` | 20 | 1 | 2 |
| `flink-json` | `total-not-saved` | 40 | 40 | 40 |

## Not run

Random faults, standard trials, and the ten bugs of `flink-desks`, which `tidemark bugs` does not list. The manual's figures were not measured again.

## Right pipelines on 0.5.0

The longer runs, from seed 1, are of 0.5.0:

| Example | `run`: passed of 20,000 | `soak`: shapes × trials | `soak`: did not pass |
|---|---|---|---|
| `reference`, `sliding`, `sessions` | 20,000 each | 60 × 100 | 0 |
| `flink-risk` | 20,000 | 40 × 50 | 0 |
| `flink-json`, `flink-visits` | 20,000 each | 30 × 25 | 0 |
| `flink-jdbc` | 20,000 | 30 × 25 | 0 |
| `flink-desks`, `flink-sql`, at their specs' own sizes | 20,000 each | | |

# A manual by task

## The problem

Each fix had added its exception to the page nearest to it. A model that read the manual of 0.6.0 as a Flink engineer could follow the tutorial,
but not the pages on Flink jobs and on contracts: they used private words, and their tables hid the subjects of their sentences.
The tutorial taught `window`, while the page on contracts said to begin with `stages`.

## The options

| Option | Result |
|---|---|
| Have each change rewrite its own passage | Tried while 0.7.0 was built. The manual grew from 63,000 words to 74,000 |
| Move the exceptions to an appendix | Not tried. It would repeat the code's comments, and go stale |
| Rewrite each page around what its reader does | Chosen |

A sentence stayed if a user would act on it, or if it limits what a pass proves. Thresholds, odds and retry rules went, since they stand beside their code.
The twelve pages on jobs, contracts, faults and causes went from 23,800 words to 12,000. Running the new examples showed that one lacked its output for dead letters,
and that the page had not said that a window needs the guard under a query too.

The measurements below stood only in the manual, and describe older builds.

## Jobs built for other Flink releases

One small job with a Kafka source, a window and an exactly-once Kafka sink was built for each release below, with
that release's connector, and run for 8 trials on Tidemark 0.3.0.

| Built for | Host | Result |
|---|---|---|
| Flink 2.0, 2.1, 2.2 | 2.3 | passes |
| Flink 1.15, 1.16, 1.17, 1.18, 1.19 | 1.20 | passes |
| Flink 1.14 | 1.20 | passes, with its `KafkaSink` bound to a [stand-in](../docs/flink-connectors.md#any-other-source-or-sink) |
| Flink 1.13 | 1.20 | `FlinkKafkaProducer` does not link: `getMetricGroup` has changed |
| Java 21, with pattern switches and record patterns | either, on JDK 17 | passes. A method that only a later JDK has needs that JDK |

## How often `compare` is wrong

A right job whose rows depend on a rare order is failed if that order comes about in
three of four runs with faults and in none of eleven without. A job that was written to provoke this (`coincidence` in
the tests' `AnyJob`, at five rarities) was failed in 0 of 2,000 trials, and was inconclusive in 342. The other way round,
a bug that needs a narrow race, or that shows without faults on some schedules, is often only inconclusive.

With their windows and formulas removed, the six example pipelines passed all of 1,200 trials of 20,000 events, and
`examples/flink-json/compare.yaml` passes a whole run of 20,000. Of the
reference pipeline's 30 [planted bugs](../docs/detection.md), 40 such trials each caught 17: every one about commits, state or
restores, but for the two that need a late event. The other 11 are mistakes of logic or about watermarks.

## What boundary probes add

| `lateness-off-by-one`, reference pipeline, 20,000 events, 500 keys, seeds 1000 to 1199 | Failed trials |
|---|---|
| Default edges | 154 of 200 |
| `workload.edges.boundary-probes=never` | 0 of 200 |

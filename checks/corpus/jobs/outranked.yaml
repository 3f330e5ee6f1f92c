# Jobs of OutrankedIT.
spec: |
  pipeline:
    name: peaks
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.PeaksJob
    parallelism: 2
    options: {keeps: largest}
  workload: {events: 2_000, keys: 5, span: 1h, edges: never, too-late: 0%}
  faults: {checkpoints: 6}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..5000}, watermarks: {disorder: 5s, idleness: 2m}}
    window: {input: events, session: 3h, late: dropped}
    outputs:
      results:
        fields: {key: key, amount: 'max(amount)', count: ignored, time: ignored, start: window.start, end: window.end, rate: ignored}
jobs:
  window/largest: {seeds: [0, 1]}
  window/largest-and-bounds: {seeds: [0, 1], set: [pipeline.options.keeps=largest-and-bounds]}
  window/smallest: {seeds: [0, 1], set: [pipeline.options.keeps=smallest]}
  window/largest-and-bounds.2: {seeds: [0, 1], set: [pipeline.options.keeps=largest-and-bounds, 'contract.outputs.results.fields.amount=max(amount) + 0 * count()']}
---
spec: |
  pipeline:
    name: peaks
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.PeaksJob
    parallelism: 2
    options: {keeps: largest}
  workload: {events: 2_000, keys: 5, span: 1h, edges: never, too-late: 0%}
  faults: {checkpoints: 6}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..5000}, watermarks: {disorder: 5s, idleness: 2m}}
    stages:
      peak: {from: events, key: key, window: {session: 3h, late: dropped}, fields: {amount: 'max(amount)'}}
    outputs:
      results:
        fields: {key: key, amount: amount, count: ignored, time: ignored, start: ignored, end: ignored, rate: ignored}
jobs:
  stages/largest: {seeds: [0, 1]}
  stages/smallest: {seeds: [0, 1], set: [pipeline.options.keeps=smallest]}
  stages/largest.2: {seeds: [0, 1], set: ['contract.stages.peak.fields.amount=max(amount) + 0 * count()']}

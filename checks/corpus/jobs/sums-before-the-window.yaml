# Jobs of SumsBeforeTheWindowIT.
spec: |
  pipeline:
    name: slicing
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.SlicingJob
    parallelism: 2
  workload: {events: 800, keys: 2, span: 10m, late: 10%}
  faults: {checkpoints: 4}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..100}, watermarks: {disorder: 5s, idleness: 2m}}
    window: {tumbling: 1m, lateness: 2m, late: dropped}
    outputs:
      results: {fields: {time: ignored, end: ignored, rate: ignored, key: key, start: window.start, count: count(), amount: sum(amount)}}
jobs:
  window/reassigns: {seeds: [0, 1], set: [pipeline.options.way=reassigns, 'faults={checkpoints: 8, search: none}']}
  window/caps: {seeds: [0, 1], set: [pipeline.options.way=caps]}
  window/stamps-the-end: {seeds: [0, 2], set: [pipeline.options.way=stamps-the-end]}
  window/drops-large: {seeds: [0, 1], set: [pipeline.options.way=drops-large]}
  window/never-clears: {seeds: [0, 1], set: [pipeline.options.way=never-clears]}
  window/in-place: {seeds: [0, 1], set: [pipeline.options.way=in-place, pipeline.configuration.state.backend.type=rocksdb]}
  window/one-value: {seeds: [0, 1], set: [pipeline.options.way=one-value, pipeline.configuration.state.backend.type=hashmap]}
  window/rows: {seeds: [0, 1], set: [pipeline.options.way=rows]}
  window/numbers: {seeds: [0, 1], set: [pipeline.options.way=numbers]}
  window/walks: {seeds: [0, 1], set: [pipeline.options.way=walks, pipeline.configuration.state.backend.type=rocksdb]}
  window/passes-late: {seeds: [0, 1], set: [pipeline.options.way=passes-late]}
---
spec: |
  pipeline:
    name: slicing
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.SlicingJob
    parallelism: 2
  workload: {events: 800, keys: 2, span: 10m, late: 10%}
  faults: {checkpoints: 4}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..100}, watermarks: {disorder: 5s, idleness: 2m}}
    stages: {sums: {key: key, window: {tumbling: 1m, lateness: 2m, late: dropped}, fields: {start: window.start, count: count(), amount: sum(amount)}}}
    outputs:
      results: {fields: {time: ignored, end: ignored, rate: ignored, key: key, start: start, count: count, amount: amount}}
jobs:
  stages/caps: {seeds: [0, 1], set: [pipeline.options.way=caps]}
  stages/stamps-the-end: {seeds: [0, 1], set: [pipeline.options.way=stamps-the-end]}
  stages/drops-large: {seeds: [0, 1], set: [pipeline.options.way=drops-large]}
  stages/never-clears: {seeds: [0, 1], set: [pipeline.options.way=never-clears]}
  stages/rows: {seeds: [0, 1], set: [pipeline.options.way=rows]}
  stages/lists: {seeds: [0, 1], set: [pipeline.options.way=lists]}
  stages/batches: {seeds: [0, 1], set: [pipeline.options.way=batches]}
  stages/in-place: {seeds: [0, 1], set: [pipeline.options.way=in-place, pipeline.configuration.state.backend.type=hashmap]}

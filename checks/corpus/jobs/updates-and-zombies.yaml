# Jobs of UpdatesAndZombiesIT.
spec: |
  pipeline:
    name: updating
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.UpdatingJob
    parallelism: 2
  workload: {events: 1_500, keys: 6, span: 20m, late: 15%}
  faults: {checkpoints: 6}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..100}, watermarks: {disorder: 5s, idleness: 2m}}
    model: {class: dev.tidemark.dist.flink.jobs.UpdatingJob$Sliding, stage: sums}
    outputs:
      results: {fields: {time: ignored, rate: ignored}}
jobs:
  model/sliding-by-window: {seeds: [0, 1], set: [pipeline.options.windows=sliding, pipeline.options.then=by-window]}
  model/spread: {seeds: [0, 1], set: ['contract.model.class=dev.tidemark.dist.flink.jobs.UpdatingJob$Tumbling', pipeline.options.then=spread]}
  model/appended: {seeds: [0, 1], set: ['contract.model.class=dev.tidemark.dist.flink.jobs.UpdatingJob$Tumbling', 'assume={harmless-statics: [UpdatingJob$Appender.LEASES]}', contract.outputs.results.guarantee=at-least-once, 'faults={checkpoints: 6, search: none, pinned: [{kind: zombie, checkpoint: 1}, {kind: zombie, checkpoint: 2}, {kind: zombie, checkpoint: 3}, {kind: zombie, checkpoint: 4}]}', pipeline.options.then=appended]}
  model/leased: {seeds: [0, 3], set: ['contract.model.class=dev.tidemark.dist.flink.jobs.UpdatingJob$Tumbling', 'assume={harmless-statics: [UpdatingJob$Appender.LEASES]}', contract.outputs.results.guarantee=at-least-once, 'faults={checkpoints: 6, search: none, pinned: [{kind: zombie, checkpoint: 1}, {kind: zombie, checkpoint: 2}, {kind: zombie, checkpoint: 3}, {kind: zombie, checkpoint: 4}]}', pipeline.options.then=leased]}
---
spec: |
  pipeline:
    name: updating
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.UpdatingJob
    parallelism: 2
  workload: {events: 1_500, keys: 6, span: 20m, late: 15%}
  faults: {checkpoints: 6}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..100}, watermarks: {disorder: 5s, idleness: 2m}}
    window: {tumbling: 1m, lateness: 10m, late: dropped}
    outputs:
      results: {fields: {time: ignored, rate: ignored, key: key, start: window.start, end: window.end, count: count(), amount: sum(amount)}}
jobs:
  window/adds-nothing: {seeds: [0, 1], set: [pipeline.options.first=adds, 'workload={events: 400, keys: 3, span: 5m, late: 0, too-late: 0}', faults.search=none, pipeline.options.then=nothing]}
  window/drops-nothing: {seeds: [0, 1], set: [pipeline.options.first=drops, 'workload={events: 400, keys: 3, span: 5m, late: 0, too-late: 0}', faults.search=none, pipeline.options.then=nothing]}
  window/appended: {seeds: [0, 1], set: ['assume={harmless-statics: [UpdatingJob$Appender.LEASES]}', contract.outputs.results.guarantee=at-least-once, 'faults={checkpoints: 6, search: none, pinned: [{kind: zombie, checkpoint: 1}, {kind: zombie, checkpoint: 2}, {kind: zombie, checkpoint: 3}, {kind: zombie, checkpoint: 4}]}', pipeline.options.then=appended]}
  window/leased: {seeds: [0, 1], set: ['assume={harmless-statics: [UpdatingJob$Appender.LEASES]}', contract.outputs.results.guarantee=at-least-once, 'faults={checkpoints: 6, search: none, pinned: [{kind: zombie, checkpoint: 1}, {kind: zombie, checkpoint: 2}, {kind: zombie, checkpoint: 3}, {kind: zombie, checkpoint: 4}]}', pipeline.options.then=leased]}
---
spec: |
  pipeline:
    name: updating
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.UpdatingJob
    parallelism: 2
  workload: {events: 1_500, keys: 6, span: 20m, late: 15%}
  faults: {checkpoints: 6}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..100}, watermarks: {disorder: 5s, idleness: 2m}}
    stages: {sums: {key: key, window: {tumbling: 1m, lateness: 10m, late: dropped}, fields: {start: window.start, end: window.end, count: count(), amount: sum(amount)}}}
    outputs:
      results: {fields: {time: ignored, rate: ignored, key: key, start: start, end: end, count: count, amount: amount}}
jobs:
  stages/adds-nothing: {seeds: [0, 1], set: [pipeline.options.first=adds, 'workload={events: 400, keys: 3, span: 5m, late: 0, too-late: 0}', faults.search=none, pipeline.options.then=nothing]}
  stages/drops-nothing: {seeds: [0, 1], set: [pipeline.options.first=drops, 'workload={events: 400, keys: 3, span: 5m, late: 0, too-late: 0}', faults.search=none, pipeline.options.then=nothing]}
  stages/appended: {seeds: [0, 1], set: ['assume={harmless-statics: [UpdatingJob$Appender.LEASES]}', contract.outputs.results.guarantee=at-least-once, 'faults={checkpoints: 6, search: none, pinned: [{kind: zombie, checkpoint: 1}, {kind: zombie, checkpoint: 2}, {kind: zombie, checkpoint: 3}, {kind: zombie, checkpoint: 4}]}', pipeline.options.then=appended]}
  stages/leased: {seeds: [0, 1], set: ['assume={harmless-statics: [UpdatingJob$Appender.LEASES]}', contract.outputs.results.guarantee=at-least-once, 'faults={checkpoints: 6, search: none, pinned: [{kind: zombie, checkpoint: 1}, {kind: zombie, checkpoint: 2}, {kind: zombie, checkpoint: 3}, {kind: zombie, checkpoint: 4}]}', pipeline.options.then=leased]}

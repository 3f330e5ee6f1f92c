# Jobs of ClusterMistakesIT.
spec: |
  pipeline:
    name: shaped
    engine: flink
    flink-version: '2.3'
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.ShapedJob
    parallelism: 3
  workload:
    events: 4_000
    keys: 60
    span: 1h
    late: 3%
    too-late: 1%
    inputs:
      events: {partitions: 3}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}
    window: {input: events, tumbling: 1m, lateness: 10m, late: late}
    outputs:
      results:
        fields: {key: key, start: window.start, end: window.end, count: count(), amount: sum(amount), time: ignored, rate: ignored}
      late:
        fields: {key: key, time: time, amount: amount, count: ignored, start: ignored, end: ignored, rate: ignored}
  faults: {checkpoints: 8}
jobs:
  window/rebalanced: {seeds: [0], set: [pipeline.options.rebalanced=true, faults.search=none]}
  window/ordered: {seeds: [0], set: [pipeline.options.before=ordered, 'pipeline.stubs.lookup=dev.tidemark.dist.flink.jobs.Lookups$Changing', workload.events=500, workload.span=10m]}
  window/at-least-once: {seeds: [0], set: [pipeline.options.guarantee=AT_LEAST_ONCE, workload.events=500]}
---
spec: |
  pipeline:
    name: cluster
    engine: flink
    flink-version: '2.3'
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.ClusterJob
    parallelism: 3
  workload: {events: 1_000, keys: 10, span: 20m}
  contract:
    inputs:
      events:
        key: key
        time: time
        fields: {key: string clé-#, amount: long 1..9_999}
        watermarks: {disorder: 5s, idleness: 2m}
    window: {tumbling: 1m, late: dropped}
    outputs:
      results:
        fields: {key: key, start: window.start, amount: min(amount), count: ignored, time: ignored, end: ignored, rate: ignored}
jobs:
  window/random-in-main: {seeds: [0, 2], set: [pipeline.options.mistake=random-in-main, 'faults.pinned=[{kind: new-job-id, checkpoint: 5}]']}
  window/object-reuse: {seeds: [0], set: [pipeline.options.mistake=object-reuse, 'contract.outputs.negated={holds: unchecked}']}
  compare/cached-state: {seeds: [0, 1], set: [pipeline.options.mistake=cached-state, 'contract={compare: fault-free, inputs: {events: {key: key, time: time, fields: {amount: long 1..99}, watermarks: {disorder: 5s, idleness: 2m}}}, outputs: {results: {}}}']}
  window/map-order: {seeds: [0], set: [pipeline.options.mistake=map-order, pipeline.configuration.state.backend.type=hashmap]}
  window/key-bytes: {seeds: [0, 11], set: [pipeline.options.mistake=key-bytes]}
  window/unflushed: {seeds: [0, 3], set: [pipeline.options.mistake=unflushed, contract.outputs.results.guarantee=at-least-once]}
  window/none: {seeds: [0, 1], set: [pipeline.options.mistake=none]}
  window/map-order.2: {seeds: [0, 1], set: [pipeline.options.mistake=map-order, pipeline.configuration.state.backend.type=rocksdb]}
  window/static-format: {seeds: [0], set: [pipeline.options.mistake=static-format]}
  window/static-assigned: {seeds: [0], set: [pipeline.options.mistake=static-assigned]}
  window/static-map: {seeds: [0], set: [pipeline.options.mistake=static-map]}
  window/static-object: {seeds: [0], set: [pipeline.options.mistake=static-object]}
  window/cached-format: {seeds: [0, 11], set: [pipeline.options.mistake=cached-format]}

# Jobs of TaskManagerRulesIT.
spec: |
  pipeline:
    name: keys
    engine: flink
    flink-version: '2.3'
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.KeysJob
    parallelism: 3
  workload: {events: 1_000, keys: 10, span: 20m}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..99}, watermarks: {disorder: 5s, idleness: 2m}}
    window: {tumbling: 1m, late: dropped}
    outputs:
      results:
        fields: {key: key, start: window.start, amount: sum(amount), count: ignored, time: ignored, end: ignored, rate: ignored}
  faults: {checkpoints: 6}
jobs:
  window/deep-copy: {seeds: [0, 1], set: [pipeline.options.step=deep-copy, pipeline.configuration.state.backend.type=hashmap, faults.search=none]}
  window/shallow-when-large: {seeds: [0, 1], set: [pipeline.options.step=shallow-when-large, pipeline.configuration.state.backend.type=hashmap, faults.search=none]}
  window/stray-key: {seeds: [0, 1], set: [pipeline.options.step=stray-key]}

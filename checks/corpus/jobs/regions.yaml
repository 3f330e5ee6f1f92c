# Jobs of RegionsIT.
spec: |
  pipeline:
    name: regional
    engine: flink
    flink-version: '2.3'
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.RegionalJob
    parallelism: 3
    options: {sink: first-recommits}
  workload: {events: 500, keys: 20, span: 30m}
  contract:
    compare: fault-free
    inputs:
      events: {key: key, time: time, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}
    outputs: {results: {}}
  faults: {checkpoints: 6}
jobs:
  compare/first-recommits: {seeds: [0, 1], set: ['pipeline.configuration={jobmanager.execution.failover-strategy: full}']}
  compare/kafka: {seeds: [0, 1], set: [pipeline.options.sink=kafka]}
  compare/first-recommits.2: {seeds: [0, 1]}

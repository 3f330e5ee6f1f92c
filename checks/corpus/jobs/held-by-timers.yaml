# Jobs of HeldByTimersIT.
spec: |
  pipeline:
    name: holding
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.HoldingJob
    parallelism: 2
    options: {hold: PT20M, drops: false}
  workload: {events: 300, keys: 3, span: 1h, edges: never}
  contract:
    compare: fault-free
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}
    outputs:
      results:
        query: SELECT `key`, amount FROM events
        fields: {time: ignored, count: ignored, start: ignored, end: ignored, rate: ignored}
  faults: {checkpoints: 20}
jobs:
  query/pt20m-drops-false: {seeds: [0, 1]}
  query/pt24h-drops-false: {seeds: [0, 1], set: [pipeline.options.hold=PT24H]}
  query/pt20m-drops: {seeds: [0, 1], set: [pipeline.options.drops=true]}

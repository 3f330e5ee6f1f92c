# Jobs of FarAheadIT.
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
  window/plain: {seeds: [1, 2], set: [pipeline.parallelism=1, 'workload={events: 30_000, keys: 30, inputs: {events: {partitions: 1}}, edges: {all: never, far-ahead: always}}', 'faults={search: none, checkpoints: 1000, pinned: [{kind: kill, point: any-time, at: 7190s}]}']}

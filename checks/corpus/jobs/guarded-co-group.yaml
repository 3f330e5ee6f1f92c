# Jobs of GuardedCoGroupIT.
spec: |
  pipeline:
    name: cogroup
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CoGroupJob
    parallelism: 2
  workload: {events: 3_000, keys: 20, span: 1h, too-late: 3%}
  contract:
    inputs:
      orders: {key: key, time: time, watermarks: {disorder: 5s, idleness: 2m}}
      payments: {key: key, time: time, watermarks: {disorder: 5s, idleness: 2m}}
    stages:
      count: {from: [orders, payments], window: {tumbling: 1m, late: dropped}}
    outputs:
      results: {from: count}
jobs:
  stages/plain: {seeds: [0, 8]}
  stages/guarded: {seeds: [0, 1], set: [pipeline.options.guarded=true]}

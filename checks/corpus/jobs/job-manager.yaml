# Jobs of JobManagerIT.
spec: |
  pipeline:
    name: changing
    engine: flink
    flink-version: '2.3'
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.ChangingJob
    parallelism: 3
    options: {change: rescale}
    consumers: {first: {}, second: {second: yes}}
  workload: {events: 500, keys: 20, span: 30m}
  assume: {harmless-expiry: [total]}
  contract:
    compare: fault-free
    inputs:
      events: {key: key, time: time, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}
    outputs: {results: {}}
  faults: {checkpoints: 6, search: none, pinned: []}
jobs:
  compare/rescale: {seeds: [0, 1]}
  compare/uid-hash: {seeds: [0, 1], set: [pipeline.options.change=uid-hash, 'faults.pinned=[{kind: upgrade, point: after-commit, checkpoint: 3}]']}
  compare/uid: {seeds: [0, 3], set: [pipeline.options.change=uid, 'faults.pinned=[{kind: upgrade, point: after-commit, checkpoint: 3}]']}
  compare/ttl: {seeds: [0, 3], set: [pipeline.options.change=ttl, 'faults.pinned=[{kind: upgrade, point: after-commit, checkpoint: 3}]']}

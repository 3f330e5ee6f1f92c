# Jobs of OwnTransactionsIT.
spec: |
  pipeline:
    name: own-transactions
    engine: flink
    flink-version: '2.3'
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.OwnTransactionsJob
    options: {on-fence: go-on, resume: after-restore}
  workload: {events: 1_000, keys: 20}
  contract:
    compare: fault-free
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..100}, watermarks: {disorder: 5s, idleness: 2m}}
    outputs:
      copies:
        query: SELECT `key`, UNIX_MILLIS(`time`) AS `time`, amount FROM events
jobs:
  query/go-on-after-restore: {seeds: [0, 1]}
  query/throw-after-restore: {seeds: [0, 1], set: [pipeline.options.on-fence=throw]}

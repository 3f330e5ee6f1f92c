# Jobs of LimitsIT.
spec: |
  pipeline:
    name: limits
    engine: flink
    flink-version: '2.3'
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.LimitsJob
    parallelism: 2
  workload: {events: 300, keys: 3, span: 1h, edges: never}
  contract:
    compare: fault-free
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}
    outputs: {results: {}}
  faults: {search: none}
jobs:
  compare/transaction-timeout-ms-3600000: {seeds: [1], set: ['pipeline.options.producer=transaction.timeout.ms:3600000', assume.max-transaction-timeout=30m]}
  compare/padding-1100000-max-request-size-5000000: {seeds: [1], set: [pipeline.options.padding=1100000, 'pipeline.options.producer=max.request.size:5000000', assume.max-message-bytes=1_048_588]}
  compare/pt40m: {seeds: [1], set: [pipeline.options.ttl=PT40M]}
  query/yes: {seeds: [1], set: [pipeline.options.batched=yes, 'contract.outputs.results={query: ''SELECT `key`, amount FROM events'', fields: {time: ignored, count: ignored, start: ignored, end: ignored, rate: ignored}}']}
  compare/pt24h: {seeds: [1], set: [pipeline.options.ttl=PT24H]}
  compare/shallow-copy: {seeds: [1], set: [pipeline.options.serializer=shallow-copy]}
  compare/pt24h.2: {seeds: [1], set: [pipeline.options.timer=PT24H]}

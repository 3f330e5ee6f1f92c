# Jobs of FineTimesIT.
spec: |
  pipeline:
    name: seen
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/examples/flink-jdbc/target/flink-jdbc.jar']
    entry-point: dev.tidemark.dist.flink.jobs.SeenJob
    parallelism: 1
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    model: {class: 'dev.tidemark.dist.flink.jobs.SeenJob$Model', stage: copy}
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/payment-10.avsc', fields: {cents: long 501..1000}}
    outputs:
      copies: {format: avro, schema: '${schemas}/payment-10.avsc'}
  faults: {checkpoints: 3, search: none}
jobs:
  model/takes-micros-for-millis: {seeds: [0], set: [pipeline.options.way=takes-micros-for-millis]}
---
spec: |
  pipeline:
    name: seen
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/examples/flink-jdbc/target/flink-jdbc.jar']
    entry-point: dev.tidemark.dist.flink.jobs.SeenJob
    parallelism: 1
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    stages: {kept: {filter: 'true'}}
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/payment-10.avsc', fields: {cents: long 1..1000}}
    outputs:
      copies: {from: kept, fields: {card: card, cents: cents, ts: 'if(cents > 500, ts, 0)'}, format: json, guarantee: at-least-once}
  faults: {checkpoints: 3, search: none}
jobs:
  stages/takes-micros-for-millis: {seeds: [0], set: ['contract.outputs.copies={from: kept, fields: {card: card, cents: cents, ts: "if(cents > 500, ts, 0)"}, format: avro, schema: "${schemas}/payment-10.avsc"}', pipeline.options.way=takes-micros-for-millis]}
  stages/rounds-up-and-keeps: {seeds: [0], set: ['contract.outputs.copies={from: kept, fields: {card: card, cents: cents, ts: "if(cents > 500, ts, 0)"}, format: avro, schema: "${schemas}/payment-10.avsc"}', pipeline.options.way=rounds-up-and-keeps]}
  stages/keeps: {seeds: [3], set: ['contract.outputs.copies={from: kept, fields: {card: card, cents: cents, ts: "if(cents > 500, ts, 0)"}, format: avro, schema: "${schemas}/payment-10.avsc"}', 'workload.edges={negative-time: always, boundary-times: always}', pipeline.options.way=keeps]}
  stages/table-keeps: {seeds: [0], set: [pipeline.options.table=true, assume.fenced-store=true, 'pipeline.tables.copies=CREATE TABLE copies (card text, cents int, ts timestamptz)', pipeline.options.way=keeps]}
  stages/table-cuts: {seeds: [0], set: [pipeline.options.table=true, assume.fenced-store=true, 'pipeline.tables.copies=CREATE TABLE copies (card text, cents int, ts timestamptz)', pipeline.options.way=cuts]}
  stages/table-cuts.2: {seeds: [0], set: [pipeline.options.table=true, assume.fenced-store=true, 'pipeline.tables.copies=CREATE TABLE copies (card text, cents int, ts timestamptz(3))', pipeline.options.way=cuts]}

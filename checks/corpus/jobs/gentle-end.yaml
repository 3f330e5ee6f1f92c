# Jobs of GentleEndIT.
spec: |
  pipeline:
    name: time
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.TimeJob
    parallelism: 2
  workload: {events: 1500, keys: 5}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}
    window: {input: events, tumbling: 1m, late: dropped, stage: sum}
    outputs:
      results: {fields: {key: key, start: window.start, amount: sum(amount), time: ignored, count: ignored, end: ignored, rate: ignored}}
jobs:
  window/slots-pt1s: {seeds: [0, 1], set: [pipeline.options.then=slots/PT1S, workload.events=500, faults.search=none, 'faults.pinned=[{kind: pause, point: before-snapshot, role: window, checkpoint: 3}]']}
  window/heartbeat-pt10m: {seeds: [0, 1], set: [pipeline.options.then=heartbeat/PT10M, workload.events=500]}
  stages/heartbeat-pt10m: {seeds: [0, 1], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}}, stages: {sum: {from: events, window: {tumbling: 1m, late: dropped}}}, outputs: {results: {from: sum}}}', pipeline.options.then=heartbeat/PT10M, workload.events=500]}
  stages/yes: {seeds: [0, 1], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}}, stages: {sum: {from: events, window: {tumbling: 1m, late: dropped}}}, outputs: {results: {from: sum}}}', 'contract.stages={sum: {from: events, key: key, model: {class: dev.tidemark.dist.flink.jobs.TimeJob$StageReports, emits: {key: string, start: long, amount: long}}}}', 'contract.outputs.results.fields={key: key, start: start, amount: amount, time: ignored, count: ignored, end: ignored, rate: ignored}', pipeline.options.reports=yes, workload.events=500]}
  window/never: {seeds: [0, 4], set: [pipeline.options.commits=never, workload.events=500, faults.search=none, 'faults.pinned=[{kind: call-refused, point: end-of-input, role: sink}]']}
  window/jdbc-swallows-bounded: {seeds: [0, 4], set: [pipeline.options.commits=jdbc-swallows, pipeline.options.start=bounded, 'pipeline.bounded=[events]', assume.bounded-sources-end=true, workload.events=500, faults.search=none, 'faults.pinned=[{kind: call-refused, point: end-of-input, role: sink}]', 'pipeline.tables.results=CREATE TABLE results (card text, start bigint, amount bigint)', contract.outputs.results.guarantee=at-least-once, contract.outputs.results.fields.card=key, contract.outputs.results.fields.key=ignored]}
  window/jdbc-throws-bounded: {seeds: [0, 1], set: [pipeline.options.commits=jdbc-throws, pipeline.options.start=bounded, 'pipeline.bounded=[events]', assume.bounded-sources-end=true, workload.events=500, faults.search=none, 'faults.pinned=[{kind: call-refused, point: end-of-input, role: sink}]', 'pipeline.tables.results=CREATE TABLE results (card text, start bigint, amount bigint)', contract.outputs.results.guarantee=at-least-once, contract.outputs.results.fields.card=key, contract.outputs.results.fields.key=ignored]}
  stages/once: {seeds: [0, 1], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}}, stages: {sum: {from: events, window: {tumbling: 1m, late: dropped}}}, outputs: {results: {from: sum}}}', 'contract.stages={sum: {from: events, key: key, model: {class: dev.tidemark.dist.flink.jobs.TimeJob$StageReports, emits: {key: string, start: long, amount: long}}}}', 'contract.outputs.results.fields={key: key, start: start, amount: amount, time: ignored, count: ignored, end: ignored, rate: ignored}', pipeline.options.reports=once, workload.events=500, faults.search=none]}
---
spec: |
  pipeline:
    name: time
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.TimeJob
    parallelism: 2
  workload: {events: 1500, keys: 5}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}
    model: {class: dev.tidemark.dist.flink.jobs.TimeJob$Model, stage: sum}
    outputs:
      results: {fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}
jobs:
  model/heartbeat-pt10m: {seeds: [0, 1], set: [pipeline.options.then=heartbeat/PT10M, workload.events=500]}
  model/once: {seeds: [0, 1], set: [pipeline.options.reports=once, workload.events=500, faults.search=none, 'contract.model.class=dev.tidemark.dist.flink.jobs.TimeJob$Reports']}
---
spec: |
  pipeline:
    name: time
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.TimeJob
    parallelism: 2
  workload: {events: 1500, keys: 5}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}
    compare: fault-free
    outputs:
      results: {fields: {time: ignored, count: ignored, end: ignored, rate: ignored}, query: "SELECT `key`, UNIX_MILLIS(window_start) AS `start`, SUM(amount) AS amount FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(`time`), INTERVAL '1' MINUTE)) GROUP BY `key`, window_start"}
jobs:
  query/heartbeat-pt10m: {seeds: [0, 1], set: [pipeline.options.then=heartbeat/PT10M, workload.events=500]}
  compare/heartbeat-pt10m: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.then=heartbeat/PT10M, workload.events=500]}

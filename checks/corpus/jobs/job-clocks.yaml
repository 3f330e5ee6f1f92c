# Jobs of JobClocksIT.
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
  window/alarm-pt118m: {seeds: [0, 1], set: [pipeline.options.then=alarm/PT118M, workload.events=500, workload.edges=never]}
  window/alarm-pt20m: {seeds: [0, 1], set: [pipeline.options.then=alarm/PT20M, workload.events=500]}
  stages/filtered-pt2m: {seeds: [0, 1], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}}, stages: {sum: {from: events, window: {tumbling: 1m, late: dropped}}}, outputs: {results: {from: sum}}}', pipeline.options.assigned=filtered, pipeline.options.marks=PT2M, contract.inputs.events.watermarks.per-partition=false, 'contract.stages={large: {from: events, filter: unknown}, sum: {from: large, window: {tumbling: 1m, late: dropped}}}']}
  stages/filtered-pt10s: {seeds: [0, 1], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}}, stages: {sum: {from: events, window: {tumbling: 1m, late: dropped}}}, outputs: {results: {from: sum}}}', pipeline.options.assigned=filtered, pipeline.options.marks=PT10S, contract.inputs.events.watermarks.per-partition=false, 'contract.stages={large: {from: events, filter: unknown}, sum: {from: large, window: {tumbling: 1m, late: dropped}}}']}
  compare/pt1m-pt5m: {seeds: [1, 3], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}}, compare: fault-free, outputs: {results: {fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}}}', pipeline.options.fires-after=PT1M, pipeline.options.lives=PT5M, workload.edges=never, workload.events=1000]}
  window/heartbeat-p1d: {seeds: [0, 1], set: [pipeline.options.then=heartbeat/P1D, workload.events=500]}
  window/expiring-pt10s-expiring-p1d: {seeds: [0, 1], set: ['pipeline.options.then=expiring/PT10S,expiring/P1D', workload.events=500]}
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
set: [pipeline.options.fires-after=PT1M, pipeline.options.lives=PT5M, workload.edges=never, workload.events=1000]
jobs:
  model/plain: {seeds: [0, 1]}
  model/plain.2: {seeds: [0, 1], set: [faults.search=none]}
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
set: [pipeline.options.fires-after=PT1M, pipeline.options.lives=PT5M, workload.edges=never, workload.events=1000]
jobs:
  query/plain: {seeds: [0, 1, 3]}
  query/plain.2: {seeds: [0, 1], set: [faults.search=none]}

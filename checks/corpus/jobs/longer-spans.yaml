# Jobs of LongerSpansIT.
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
  model/keeps-pt30m-never-idle: {seeds: [0, 1], set: [pipeline.options.digest=keeps, 'contract.model.class=dev.tidemark.dist.flink.jobs.Digests$Model', pipeline.options.stale-after=PT30M, faults.search=none, pipeline.options.marks=never-idle, contract.inputs.events.watermarks.idleness=0, workload.edges=never]}
  model/clears-pt30m-never-idle: {seeds: [0, 1], set: [pipeline.options.digest=clears, 'contract.model.class=dev.tidemark.dist.flink.jobs.Digests$Model', pipeline.options.stale-after=PT30M, faults.search=none, pipeline.options.marks=never-idle, contract.inputs.events.watermarks.idleness=0, workload.edges=never]}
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
set: ['contract.outputs.results.query=SELECT `key`, UNIX_MILLIS(window_start) AS `start`, SUM(amount) AS amount FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(`time`), INTERVAL ''1'' DAY)) GROUP BY `key`, window_start', pipeline.options.marks=never-idle, assume.no-spare-readers=true, contract.inputs.events.watermarks.idleness=0, workload.edges=never]
jobs:
  query/wakes-pt3h: {seeds: [0, 1], set: [pipeline.options.dormant=wakes, pipeline.options.stale-after=PT3H, workload.events=6000]}
  query/sleeps: {seeds: [0, 1], set: [pipeline.options.dormant=sleeps, workload.keys=200, faults.search=none]}
  query/wakes-pt30m: {seeds: [0, 1], set: [pipeline.options.dormant=wakes, pipeline.options.stale-after=PT30M, faults.search=none]}

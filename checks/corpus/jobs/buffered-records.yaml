# Jobs of BufferedRecordsIT.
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
  query/buffered-pt10s: {seeds: [0, 1], set: [pipeline.options.assigned=buffered, pipeline.options.checkpoints=PT10S, 'workload.inputs={events: {partitions: 2}}', contract.inputs.events.watermarks.per-partition=false]}
  query/minutes-pt6m: {seeds: [0, 2, 3], set: [pipeline.options.before=minutes, pipeline.options.checkpoints=PT6M, 'workload.inputs={events: {partitions: 2}}', workload.edges=never, workload.edges.early-end=always, faults.search=none]}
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
    window: {input: events, tumbling: 1m, late: dropped, stage: sum}
    outputs:
      results: {fields: {key: key, start: window.start, amount: sum(amount), time: ignored, count: ignored, end: ignored, rate: ignored}}
set: [pipeline.options.assigned=buffered]
jobs:
  window/pt10s: {seeds: [0, 1], set: [pipeline.options.checkpoints=PT10S, 'workload.inputs={events: {partitions: 2}}', contract.inputs.events.watermarks.per-partition=false]}
  window/pt6m: {seeds: [0, 1], set: [pipeline.options.checkpoints=PT6M, 'workload.inputs={events: {partitions: 2}}', contract.inputs.events.watermarks.per-partition=false]}

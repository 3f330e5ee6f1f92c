# Jobs of LateRowsIT.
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
  query/minutes-behind: {seeds: [0, 1], set: [pipeline.options.marks=minutes-behind, faults.search=none, workload.edges=never]}
  query/minutes-behind.2: {seeds: [0, 1], set: [pipeline.options.marks=minutes-behind, faults.search=none, workload.edges=never, contract.inputs.events.watermarks.disorder=5m]}
  compare/minutes-behind: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.marks=minutes-behind, faults.search=none, workload.edges=never]}
  compare/minutes-behind.2: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.marks=minutes-behind, faults.search=none, workload.edges=never, contract.inputs.events.watermarks.disorder=5m]}
  compare/p1d: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.purges=P1D, 'assume.settings=[message.timestamp.after.max.ms]', faults.search=none, workload.edges=never]}
  compare/p3000d: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.purges=P3000D, faults.search=none, workload.edges=never]}
  compare/reminder-p1d: {seeds: [0, 2], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.then=reminder/P1D, workload.events=500, faults.search=none, workload.edges=never, workload.edges.calendar-turns=never]}
  compare/in-new-york: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.assigned=in-new-york, contract.inputs.events.watermarks.per-partition=false, faults.search=none, workload.edges=never]}
  query/pt16h: {seeds: [0, 1], set: [pipeline.options.fires-after=PT16H, 'contract.outputs.results.query=SELECT a.`key`, UNIX_MILLIS(a.s) AS `start`, b.amount FROM (SELECT `key`, window_start AS s, window_end AS e, SUM(amount) AS amount FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(`time`), INTERVAL ''1'' MINUTE)) GROUP BY `key`, window_start, window_end) a LEFT JOIN (SELECT `key`, window_start AS s, window_end AS e, SUM(amount) AS amount FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(`time`), INTERVAL ''1'' MINUTE)) GROUP BY `key`, window_start, window_end) b ON a.`key` = b.`key` AND a.e = b.e', faults.search=none, workload.edges=never]}
  query/heartbeat-p1d: {seeds: [0, 1], set: [pipeline.options.then=heartbeat/P1D, 'assume.harmless-expiry=[KeyedProcess]', 'contract.outputs.results.query=SELECT a.`key`, UNIX_MILLIS(a.s) AS `start`, b.amount FROM (SELECT `key`, window_start AS s, window_end AS e, SUM(amount) AS amount FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(`time`), INTERVAL ''1'' MINUTE)) GROUP BY `key`, window_start, window_end) a LEFT JOIN (SELECT `key`, window_start AS s, window_end AS e, SUM(amount) AS amount FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(`time`), INTERVAL ''1'' MINUTE)) GROUP BY `key`, window_start, window_end) b ON a.`key` = b.`key` AND a.e = b.e', faults.search=none, workload.edges=never]}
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
jobs:
  window/forget-pt1h: {seeds: [0, 1], set: [pipeline.options.then=forget/PT1H, workload.keys=500, faults.search=none, workload.edges=never]}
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
  model/keeps: {seeds: [0, 1], set: [pipeline.options.digest=keeps, 'contract.model.class=dev.tidemark.dist.flink.jobs.Digests$Model', workload.span=2h, faults.search=none, workload.edges=never]}
  model/clears: {seeds: [0, 1], set: [pipeline.options.digest=clears, 'contract.model.class=dev.tidemark.dist.flink.jobs.Digests$Model', workload.span=2h, faults.search=none, workload.edges=never]}
  model/keeps.2: {seeds: [0, 1], set: [pipeline.options.digest=keeps, 'contract.model.class=dev.tidemark.dist.flink.jobs.Digests$Model', workload.span=3d, faults.search=none, workload.edges=never]}
  model/clears.2: {seeds: [0, 1], set: [pipeline.options.digest=clears, 'contract.model.class=dev.tidemark.dist.flink.jobs.Digests$Model', workload.span=3d, faults.search=none, workload.edges=never]}
  model/pt16h: {seeds: [0, 1], set: [pipeline.options.holds=PT16H, 'contract.model.class=dev.tidemark.dist.flink.jobs.Holds$Model', contract.outputs.results.guarantee=upsert, 'contract.outputs.results.key=[key, start]', faults.search=none, workload.edges=never]}
  model/pt1m: {seeds: [0, 1], set: [pipeline.options.holds=PT1M, 'contract.model.class=dev.tidemark.dist.flink.jobs.Holds$Model', contract.outputs.results.guarantee=upsert, 'contract.outputs.results.key=[key, start]', faults.search=none, workload.edges=never]}

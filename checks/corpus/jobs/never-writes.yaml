# Jobs of NeverWritesIT.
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
    stages: {sum: {from: events, window: {tumbling: 1m, late: dropped}}}
    outputs:
      results: {from: sum}
jobs:
  stages/pt16h: {seeds: [0, 1], set: ['contract.stages={sum: {from: events, key: key, model: {class: dev.tidemark.dist.flink.jobs.TimeJob$StageModel, emits: {key: string, start: long, amount: long}}}}', 'contract.outputs.results.fields={key: key, start: start, amount: amount, time: ignored, count: ignored, end: ignored, rate: ignored}', pipeline.options.fires-after=PT16H]}
  stages/pt1m: {seeds: [0, 1], set: ['contract.stages={sum: {from: events, key: key, model: {class: dev.tidemark.dist.flink.jobs.TimeJob$StageModel, emits: {key: string, start: long, amount: long}}}}', 'contract.outputs.results.fields={key: key, start: start, amount: amount, time: ignored, count: ignored, end: ignored, rate: ignored}', pipeline.options.fires-after=PT1M]}
  stages/delay-pt16h: {seeds: [0, 1], set: [pipeline.options.then=delay/PT16H, faults.search=none, workload.edges=never]}
  stages/delay-pt1h: {seeds: [0, 1], set: [pipeline.options.then=delay/PT1H, faults.search=none, workload.edges=never]}
  stages/starved-never-idle: {seeds: [0, 1], set: [pipeline.options.assigned=starved, pipeline.options.marks=never-idle, contract.inputs.events.watermarks.idleness=0, contract.inputs.events.watermarks.per-partition=false, faults.search=none, workload.edges=never]}
  stages/frozen: {seeds: [0, 1], set: [pipeline.options.marks=frozen, faults.search=none, workload.edges=never]}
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
  query/lagging: {seeds: [0, 1], set: [pipeline.options.marks=lagging, faults.search=none, workload.edges=never]}
  query/lagging.2: {seeds: [0, 1], set: [pipeline.options.marks=lagging, contract.inputs.events.watermarks.disorder=5h, faults.search=none, workload.edges=never]}
  compare/lagging: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.marks=lagging, faults.search=none, workload.edges=never]}
  compare/lagging.2: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.marks=lagging, contract.inputs.events.watermarks.disorder=5h, faults.search=none, workload.edges=never]}
  query/never-idle: {seeds: [0, 1], set: [pipeline.options.marks=never-idle, workload.inputs.events.partitions=1, faults.search=none]}
  compare/pt16h-yes: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.fires-after=PT16H, pipeline.options.weekly=yes, 'contract.outputs.weeks={}', faults.search=none, workload.edges=never]}
  compare/pt1m-yes: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.fires-after=PT1M, pipeline.options.weekly=yes, 'contract.outputs.weeks={}', faults.search=none, workload.edges=never]}
  compare/never-idle-never-idle: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.rules=never-idle, pipeline.options.marks=never-idle, faults.search=none, workload.edges=never, 'contract.inputs={events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: 5s}, rules: {time: time, fields: {rate: long}, watermarks: 5s}}', 'workload.inputs={rules: {share: 2%, preloaded: true}}']}
  compare/pt10s-never-idle: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.rules=PT10S, pipeline.options.marks=never-idle, faults.search=none, workload.edges=never, 'contract.inputs={events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: 5s}, rules: {time: time, fields: {rate: long}, watermarks: 5s}}', 'workload.inputs={rules: {share: 2%, preloaded: true}}']}
  query/delay-pt16h: {seeds: [0, 1], set: [pipeline.options.then=delay/PT16H, faults.search=none, workload.edges=never]}
  query/delay-pt1h: {seeds: [0, 1], set: [pipeline.options.then=delay/PT1H, faults.search=none, workload.edges=never]}
  query/starved-never-idle: {seeds: [0, 1], set: [pipeline.options.assigned=starved, pipeline.options.marks=never-idle, contract.inputs.events.watermarks.idleness=0, contract.inputs.events.watermarks.per-partition=false, faults.search=none, workload.edges=never]}
  compare/starved-never-idle: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.assigned=starved, pipeline.options.marks=never-idle, contract.inputs.events.watermarks.idleness=0, contract.inputs.events.watermarks.per-partition=false, faults.search=none, workload.edges=never]}
  compare/p7d: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.size=P7D, faults.search=none]}
  compare/events-others-never-idle: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', 'pipeline.options.topics=events,others', pipeline.options.marks=never-idle, faults.search=none, pipeline.parallelism=4, 'contract.inputs={events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: 5s}, others: {key: key, time: time, fields: {amount: long 1..50}, watermarks: 5s}}', 'workload.inputs={events: {partitions: 2}, others: {partitions: 2, share: 50%}}']}
  compare/pt16h: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.fires-after=PT16H]}
  compare/pt1m: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.fires-after=PT1M]}
  query/frozen-bounded: {seeds: [0, 1], set: [pipeline.options.marks=frozen, pipeline.options.start=bounded, 'pipeline.bounded=[events]', assume.bounded-sources-end=true]}
  compare/lagging.3: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.marks=lagging, contract.inputs.events.watermarks.disorder=0, faults.checkpoints=4, faults.search=none]}
  query/frozen: {seeds: [0, 1], set: [pipeline.options.marks=frozen, faults.search=none, workload.edges=never]}
  compare/frozen: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.marks=frozen, faults.search=none, workload.edges=never]}
  query/pt16h: {seeds: [0, 1], set: [pipeline.options.fires-after=PT16H, faults.search=none, workload.edges=never]}
  query/pt1m: {seeds: [0, 1], set: [pipeline.options.fires-after=PT1M]}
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
  window/never-idle: {seeds: [0, 1], set: [pipeline.options.marks=never-idle, contract.inputs.events.watermarks.idleness=10m, workload.edges=never, workload.edges.empty-partition=always, faults.search=none]}
  window/pt10m: {seeds: [0, 1], set: [pipeline.options.marks=PT10M, contract.inputs.events.watermarks.idleness=10m, workload.edges=never, workload.edges.empty-partition=always]}
  window/pt10m.2: {seeds: [0, 1], set: [pipeline.options.marks=PT10M, contract.inputs.events.watermarks.idleness=10m, workload.edges=never, workload.edges.idle-partition=always]}
  window/plain: {seeds: [0, 1], set: [workload.inputs.events.partitions=1]}
  window/never-idle-never-idle: {seeds: [0, 1], set: [pipeline.options.rules=never-idle, pipeline.options.marks=never-idle, faults.search=none, workload.edges=never, 'contract.inputs={events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: 5s}, rules: {time: time, fields: {rate: long}, watermarks: 5s}}', 'workload.inputs={rules: {share: 2%, preloaded: true}}']}
  window/pt10s-never-idle: {seeds: [0, 1], set: [pipeline.options.rules=PT10S, pipeline.options.marks=never-idle, faults.search=none, workload.edges=never, 'contract.inputs={events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: 5s}, rules: {time: time, fields: {rate: long}, watermarks: 5s}}', 'workload.inputs={rules: {share: 2%, preloaded: true}}']}
  window/starved-never-idle: {seeds: [0, 1], set: [pipeline.options.assigned=starved, pipeline.options.marks=never-idle, contract.inputs.events.watermarks.idleness=0, contract.inputs.events.watermarks.per-partition=false, faults.search=none, workload.edges=never]}
  window/starved: {seeds: [0, 1], set: [pipeline.options.assigned=starved, contract.inputs.events.watermarks.per-partition=false]}
  window/frozen: {seeds: [0, 1], set: [pipeline.options.marks=frozen, faults.search=none, workload.edges=never]}
  window/starved-never-idle.2: {seeds: [0, 1], set: [pipeline.options.assigned=starved, pipeline.options.marks=never-idle, contract.inputs.events.watermarks.idleness=0, contract.inputs.events.watermarks.per-partition=false, workload.events=400]}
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
  model/starved-never-idle: {seeds: [0, 1], set: [pipeline.options.assigned=starved, pipeline.options.marks=never-idle, contract.inputs.events.watermarks.idleness=0, contract.inputs.events.watermarks.per-partition=false, faults.search=none, workload.edges=never]}
  model/pt16h: {seeds: [0, 1], set: [pipeline.options.fires-after=PT16H, faults.search=none, workload.edges=never]}
  model/pt1m: {seeds: [0, 1], set: [pipeline.options.fires-after=PT1M]}
  model/frozen: {seeds: [0, 1], set: [pipeline.options.marks=frozen, faults.search=none, workload.edges=never]}

# Jobs of LongTimersIT.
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
  model/backoff-p1d-never-idle: {seeds: [1, 2], set: [pipeline.options.then=backoff/P1D, pipeline.options.marks=never-idle, assume.no-spare-readers=true, contract.inputs.events.watermarks.idleness=0, workload.events=600]}
  model/backoff-p36500d-never-idle: {seeds: [0, 1], set: [pipeline.options.then=backoff/P36500D, pipeline.options.marks=never-idle, assume.no-spare-readers=true, contract.inputs.events.watermarks.idleness=0, workload.events=600]}
  model/pt1m-pt30m-heartbeat-p1d-never-idle: {seeds: [0, 1], set: [pipeline.options.fires-after=PT1M, pipeline.options.lives=PT30M, pipeline.options.then=heartbeat/P1D, 'assume.harmless-expiry=[sums after 30m]', faults.search=none, workload.edges=never, pipeline.options.marks=never-idle, contract.inputs.events.watermarks.idleness=0, workload.events=600]}
  model/pt30m: {seeds: [0, 1], set: [pipeline.options.holds=PT30M, 'contract.model.class=dev.tidemark.dist.flink.jobs.Holds$HalfAnHour', workload.events=600, contract.outputs.results.guarantee=upsert, 'contract.outputs.results.key=[key, start]']}
  model/pt31m: {seeds: [0, 1], set: [pipeline.options.fires-after=PT31M, workload.events=600, faults.search=none, workload.edges=never]}
  compare/midnight-pt9h: {seeds: [0, 1], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}}, compare: fault-free, outputs: {results: {fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}}}', pipeline.options.then=midnight/PT9H, workload.events=600, workload.span=20m, workload.edges.calendar-turns=never]}
  model/pt1m: {seeds: [0, 1], set: [pipeline.options.fires-after=PT1M, workload.events=600]}
  model/keeps-after-a-day: {seeds: [0, 1], set: [pipeline.options.digest=keeps, pipeline.options.due=AFTER_A_DAY, 'contract.model.class=dev.tidemark.dist.flink.jobs.Digests$Model', workload.events=600, workload.span=20m, workload.edges.calendar-turns=never]}
  model/clears-after-a-day: {seeds: [0, 1], set: [pipeline.options.digest=clears, pipeline.options.due=AFTER_A_DAY, 'contract.model.class=dev.tidemark.dist.flink.jobs.Digests$Model', workload.events=600, workload.span=20m, workload.edges.calendar-turns=never]}
  compare/pt16h: {seeds: [0, 1], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}}, compare: fault-free, outputs: {results: {fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}}}', pipeline.options.fires-after=PT16H, workload.events=600]}
  model/keeps-by-amount-in-hours-heartbeat-pt0-1s: {seeds: [0], set: [pipeline.options.digest=keeps, pipeline.options.due=BY_AMOUNT_IN_HOURS, pipeline.options.then=heartbeat/PT0.1S, 'contract.model.class=dev.tidemark.dist.flink.jobs.Digests$InHours', workload.keys=40, faults.search=none, workload.edges=never, workload.events=600]}
  compare/reminder-p36500d: {seeds: [0, 1], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}}, compare: fault-free, outputs: {results: {fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}}}', pipeline.options.then=reminder/P36500D, workload.events=600]}

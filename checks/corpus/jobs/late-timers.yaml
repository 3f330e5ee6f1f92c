# Jobs of LateTimersIT.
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
set: ['contract.stages={sum: {from: events, key: key, model: {class: dev.tidemark.dist.flink.jobs.TimeJob$StageModel, emits: {key: string, start: long, amount: long}}}}', 'contract.outputs.results.fields={key: key, start: start, amount: amount, time: ignored, count: ignored, end: ignored, rate: ignored}', workload.events=600]
jobs:
  stages/pt1h: {seeds: [0, 1], set: [pipeline.options.coalesces=PT1H, faults.search=none, workload.edges=never]}
  stages/pt31m: {seeds: [0, 1], set: [pipeline.options.fires-after=PT31M, faults.search=none, workload.edges=never]}
  stages/pt6m: {seeds: [0, 1], set: [pipeline.options.fires-after=PT6M, faults.search=none, workload.edges=never]}
  stages/pt1m5s: {seeds: [0, 1], set: [pipeline.options.fires-after=PT1M5S, faults.search=none, workload.edges=never]}
  stages/pt1m: {seeds: [0, 1], set: [pipeline.options.fires-after=PT1M]}
  stages/pt1m1s: {seeds: [0, 1], set: [pipeline.options.fires-after=PT1M1S]}
  stages/pt5m: {seeds: [0, 1], set: [pipeline.options.coalesces=PT5M]}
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
set: [workload.events=600]
jobs:
  model/pt1h: {seeds: [0, 1], set: [pipeline.options.coalesces=PT1H, faults.search=none, workload.edges=never]}
  model/delay-pt5m: {seeds: [0, 1], set: [pipeline.options.then=delay/PT5M, faults.search=none, workload.edges=never]}
  model/pt6m: {seeds: [0, 1], set: [pipeline.options.fires-after=PT6M, faults.search=none, workload.edges=never]}
  model/pt1m5s: {seeds: [0, 1], set: [pipeline.options.fires-after=PT1M5S, faults.search=none, workload.edges=never]}
  model/pt1m1s: {seeds: [0, 1], set: [pipeline.options.fires-after=PT1M1S]}
  model/pt5m: {seeds: [0, 1], set: [pipeline.options.coalesces=PT5M]}

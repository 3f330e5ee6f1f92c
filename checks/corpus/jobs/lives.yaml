# A job that relies on each key's life cycle, and its mistakes.
spec: |
  pipeline:
    name: trips
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.TripsJob
    parallelism: 2
  workload: {events: 3000, span: 1h}
  contract:
    compare: fault-free
    inputs:
      events:
        key: key
        time: time
        fields: {amount: long 1..2}
        life: {field: amount, steps: [1, 2?], lasts: 30m}
        watermarks: {disorder: 5s, idleness: 2m}
    outputs:
      results:
        query: |
          SELECT s.`key`, s.`time` AS `start` FROM events s WHERE s.amount = 1 AND NOT EXISTS
          (SELECT 1 FROM events e WHERE e.`key` = s.`key` AND e.amount = 2 AND e.`time` <= s.`time` + INTERVAL '10' MINUTE)
        times: {start: millis}
        fields: {time: ignored, amount: ignored, count: ignored, end: ignored, rate: ignored}
  faults: {checkpoints: 20}
jobs:
  query/right: {seeds: [0, 1]}
  query/ignores-an-early-end: {seeds: [0], set: [pipeline.options.mistake=IGNORES_AN_EARLY_END]}
  query/excludes-the-limit: {seeds: [0], set: [pipeline.options.mistake=EXCLUDES_THE_LIMIT]}
  query/waits-longer: {seeds: [0], set: [pipeline.options.mistake=WAITS_LONGER]}
---
spec: |
  pipeline:
    name: trips
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.TripsJob
    parallelism: 2
  workload: {events: 3000, span: 1h}
  contract:
    inputs:
      events:
        key: key
        time: time
        fields: {amount: long 1..2}
        life: {field: amount, steps: [1, 2?], lasts: 30m}
        watermarks: {disorder: 5s, idleness: 2m}
    model: {class: dev.tidemark.dist.flink.jobs.TripsJob$Model, stage: watch}
    outputs:
      results: {fields: {time: ignored, amount: ignored, count: ignored, end: ignored, rate: ignored}}
  faults: {checkpoints: 20}
jobs:
  model/right: {seeds: [0, 1]}
  model/excludes-the-limit: {seeds: [0], set: [pipeline.options.mistake=EXCLUDES_THE_LIMIT]}
  model/takes-any-end: {seeds: [0], set: [pipeline.options.mistake=TAKES_ANY_END]}
---
spec: |
  pipeline:
    name: trips
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.TripsJob
    parallelism: 2
  workload: {events: 3000, span: 1h}
  contract:
    inputs:
      events:
        key: key
        time: time
        time-unit: millis
        sample: '${schemas}/trips.jsonl'
        watermarks: {disorder: 5s, idleness: 2m}
    model: {class: dev.tidemark.dist.flink.jobs.TripsJob$Model, stage: watch}
    outputs:
      results: {fields: {time: ignored, amount: ignored, count: ignored, end: ignored, rate: ignored}}
  faults: {checkpoints: 20}
jobs:
  model/sampled: {seeds: [0, 1]}
  model/sampled-ignores-an-early-end: {seeds: [0], set: [pipeline.options.mistake=IGNORES_AN_EARLY_END]}

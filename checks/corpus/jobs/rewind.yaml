# Jobs of RewindIT.
spec: |
  pipeline:
    name: regional
    engine: flink
    flink-version: '2.3'
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.RegionalJob
    parallelism: 3
    options: {sink: marks}
  workload: {events: 500, keys: 20, span: 30m}
  contract:
    compare: fault-free
    inputs:
      events: {key: key, time: time, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}
    outputs: {results: {}}
  faults: {checkpoints: 6}
jobs:
  compare/marks: {seeds: [0, 1]}
  compare/marks.2: {seeds: [0, 3], set: ['faults.pinned=[{kind: rewind, point: any-time, role: source, at: 22m}]']}
  compare/at-least-once: {seeds: [0, 1], set: [pipeline.options.sink=at-least-once, 'faults={search: none, checkpoints: 6, pinned: [{kind: rewind, point: any-time, role: source, at: 22m}, {kind: close, point: any-time, role: source, at: 28m}]}']}
  compare/kafka: {seeds: [0, 1], set: [pipeline.options.sink=kafka, 'faults.pinned=[{kind: rewind, point: any-time, role: source, at: 22m}]']}
  compare/kafka.2: {seeds: [0, 1], set: [pipeline.flink-version=1.20, 'pipeline.jars=["${jobs}", "${home}/examples/flink-json/target/flink-json.jar", "${home}/examples/flink-risk/target/flink-risk.jar"]', pipeline.options.sink=kafka, 'faults.pinned=[{kind: rewind, point: any-time, role: source, at: 22m}]']}
  compare/store: {seeds: [0, 1], set: [pipeline.options.sink=store, 'faults.pinned=[{kind: rewind, point: any-time, role: source, at: 22m}]']}
---
spec: |
  # Each sensor's last three minutes, once a minute, beside every alarm raised near then.
  pipeline:
    name: sliding
    jars: ${home}/examples/sliding/target/sliding.jar
    entry-point: dev.tidemark.examples.sliding.SensorPipeline
  workload:
    events: 2_000_000
    keys: 50_000
    span: 2h
  contract:
    inputs:
      readings:
        key: sensor
        time: time
        fields:
          level: long -1_000..1_000
          calibrated: boolean
        versions:
          v1: ${home}/examples/sliding/schemas/reading-v1.avsc
          v2: ${home}/examples/sliding/schemas/reading-v2.avsc
        watermarks: {disorder: 5s, idleness: 2m}
        unreadable: dead-letters
      alarms:
        key: sensor
        time: time
        fields:
          code: int 100..599
        schema: ${home}/examples/sliding/schemas/alarm.avsc
        watermarks: {disorder: 5s, idleness: 2m}
        unreadable: dead-letters
    compare: fault-free
    outputs:
      incidents:
        schema: ${home}/examples/sliding/schemas/incident.avsc
      late:
        schema: ${home}/examples/sliding/schemas/late-reading.avsc
      dead-letters: {}
jobs:
  compare/plain: {seeds: [0, 1], set: [workload.events=4000, workload.keys=50, 'faults={search: none, pinned: [{kind: kill, point: any-time, role: source, at: 8m}, {kind: rewind, point: any-time, role: source, at: 22m}]}']}

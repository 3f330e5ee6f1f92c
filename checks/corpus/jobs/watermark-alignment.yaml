# Jobs of WatermarkAlignmentIT.
spec: |
  pipeline:
    name: shaped
    engine: flink
    flink-version: '2.3'
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.ShapedJob
    parallelism: 3
  workload:
    events: 4_000
    keys: 60
    span: 1h
    late: 3%
    too-late: 1%
    inputs:
      events: {partitions: 3}
      rates: {partitions: 2, share: 10%}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}
      rates: {key: key, time: time, fields: {rate: long 1..999}, watermarks: {disorder: 5s, idleness: 2m}}
    window: {input: events, tumbling: 1m, lateness: 10m, late: late}
    join: {input: rates, kind: as-of, ties: last, late: used, lineage: values-only}
    outputs:
      results:
        fields: {key: key, start: window.start, end: window.end, count: count(), amount: sum(amount), time: ignored, rate: 'coalesce(partner.rate, 0)'}
      late:
        fields: {key: key, time: time, amount: amount, count: ignored, start: ignored, end: ignored, rate: ignored}
  faults: {checkpoints: 8}
jobs:
  window/map-aligned-own-idleness: {seeds: [0, 6], set: [pipeline.options.join=map, 'assume.harmless-expiry=[rates after 30d]', pipeline.parallelism=2, pipeline.options.time=aligned-own-idleness, faults.search=none, 'assume.harmless-expiry=[rates after 30d]']}
  window/map-own-idleness: {seeds: [0, 1], set: [pipeline.options.join=map, 'assume.harmless-expiry=[rates after 30d]', pipeline.parallelism=2, pipeline.options.time=own-idleness, faults.search=none, 'assume.harmless-expiry=[rates after 30d]']}
  window/map-aligned-own-idleness.2: {seeds: [0, 3], set: [pipeline.flink-version=1.20, 'pipeline.jars=["${jobs}", "${home}/examples/flink-json/target/flink-json.jar", "${home}/examples/flink-risk/target/flink-risk.jar"]', pipeline.options.join=map, 'assume.harmless-expiry=[rates after 30d]', pipeline.parallelism=2, pipeline.options.time=aligned-own-idleness, faults.search=none, 'assume.harmless-expiry=[rates after 30d]']}
  window/map-aligned: {seeds: [0, 1], set: [pipeline.options.join=map, 'assume.harmless-expiry=[rates after 30d]', pipeline.parallelism=2, pipeline.options.time=aligned, 'assume.harmless-expiry=[rates after 30d]']}

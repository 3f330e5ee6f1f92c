# Jobs of FlinkHostIT.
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
  window/map: {seeds: [1, 2], set: [pipeline.options.join=map, 'assume.harmless-expiry=[rates after 30d]']}
  window/value: {seeds: [0, 1], set: [pipeline.options.join=value, 'assume.harmless-expiry=[rates after 30d]']}
  window/interval: {seeds: [0, 1], set: ['contract.join={input: rates, kind: interval, from: -5m, to: 0s, late: dropped, drop-updates: true}', pipeline.options.join=interval, workload.late=0%, 'assume.harmless-expiry=[rates after 30d]']}
  window/interval.2: {seeds: [0, 1], set: ['contract.join={input: rates, kind: interval, from: -5m, to: 0s, late: dropped, drop-updates: true, lineage: values-only}', pipeline.options.join=interval, workload.late=0%, 'assume.harmless-expiry=[rates after 30d]']}
  window/tumbling-interval-at-least-once: {seeds: [0, 1], set: ['contract.join={input: rates, kind: interval, from: -5m, to: 0s, late: used, drop-updates: true}', pipeline.options.window=tumbling, pipeline.options.join=interval, pipeline.options.guarantee=AT_LEAST_ONCE, contract.outputs.results.guarantee=upsert, 'assume={uncompacted-outputs: true, single-partition-outputs: true}', workload.late=20%, faults.crashes=4, 'faults.exclude=[zombie]', 'assume.harmless-expiry=[rates after 30d]']}
  window/interval-at-least-once: {seeds: [1], set: ['contract.join={input: rates, kind: interval, from: -5m, to: 0s, late: used, drop-updates: true}', pipeline.options.join=interval, pipeline.options.guarantee=AT_LEAST_ONCE, contract.outputs.results.guarantee=upsert, 'assume.harmless-expiry=[rates after 30d]']}
  window/field: {seeds: [0, 1], set: [pipeline.options.join=field, 'assume.harmless-expiry=[rates after 30d]']}
---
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
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}
    window: {input: events, tumbling: 1m, lateness: 10m, late: late}
    outputs:
      results:
        fields: {key: key, start: window.start, end: window.end, count: count(), amount: sum(amount), time: ignored, rate: ignored}
      late:
        fields: {key: key, time: time, amount: amount, count: ignored, start: ignored, end: ignored, rate: ignored}
  faults: {checkpoints: 8}
jobs:
  window/ordered: {seeds: [0, 3], set: [pipeline.options.before=ordered, 'pipeline.stubs.lookup=dev.tidemark.dist.flink.jobs.Lookups$Changing', assume.faithful-stubs=true, workload.span=10m]}
  window/unguarded: {seeds: [0, 1], set: [pipeline.options.unguarded=true, assume.no-too-late-after-restore=true]}
  window/no-assigner: {seeds: [0, 1], set: [pipeline.options.no-assigner=true, contract.inputs.events.timestamp=event-time]}
  window/no-assigner.2: {seeds: [0, 1], set: [pipeline.options.no-assigner=true]}
  window/plain: {seeds: [0, 1], set: [workload.too-late=5%]}
  window/union: {seeds: [0, 1], set: [pipeline.options.union=true, contract.inputs.events.watermarks.per-partition=true]}
  window/unaligned: {seeds: [0, 6], set: [pipeline.options.unaligned=true, faults.crashes=6]}
  window/unordered-shuffled: {seeds: [0, 1], set: [pipeline.options.before=unordered, pipeline.options.shuffled=true, 'pipeline.stubs.lookup=dev.tidemark.dist.flink.jobs.Lookups$Copying', assume.faithful-stubs=true]}
  window/unordered-shuffled-on-2.4: {seeds: [0, 1], set: [pipeline.flink-version=2.4, pipeline.options.before=unordered, pipeline.options.shuffled=true, 'pipeline.stubs.lookup=dev.tidemark.dist.flink.jobs.Lookups$Copying', assume.faithful-stubs=true]}
  window/unordered: {seeds: [0, 1], set: [pipeline.options.before=unordered, 'pipeline.stubs.lookup=dev.tidemark.dist.flink.jobs.Lookups$Copying', assume.faithful-stubs=true]}
  window/union.2: {seeds: [0, 1], set: [pipeline.options.union=true]}
  window/ordered.2: {seeds: [0, 1], set: [pipeline.options.after=ordered, 'pipeline.stubs.lookup=dev.tidemark.dist.flink.jobs.Lookups$Copying']}
  window/session: {seeds: [0, 1], set: ['contract.window={input: events, session: 1m, lateness: 10m, late: late}', pipeline.options.window=session, contract.outputs.results.fields.end=ignored, contract.outputs.results.fields.time=window.newest]}
  window/stamp-later: {seeds: [0, 1], set: [pipeline.options.stamp-later=true, contract.inputs.events.watermarks.per-partition=false, pipeline.parallelism=4, workload.span=1m]}
  window/unguarded.2: {seeds: [0, 1], set: [pipeline.options.unguarded=true]}
  window/tumbling-aggregate: {seeds: [0, 1], set: [pipeline.options.window=tumbling, pipeline.options.function=aggregate]}

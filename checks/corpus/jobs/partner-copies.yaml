# Jobs of PartnerCopiesIT.
spec: |
  pipeline:
    name: partners
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.PartnersJob
    options: {join: as-of, mistake: 'none'}
  workload: {events: 600, keys: 30, span: 10m}
  contract:
    inputs:
      events: {key: card, time: ts, watermarks: {disorder: 5s, idleness: 2m}, format: avro, schema: '${schemas}/event-11.avsc'}
      rates: {key: card, time: ts, watermarks: {disorder: 5s, idleness: 2m}, format: avro, schema: '${schemas}/event-11.avsc'}
    window: {input: events, tumbling: 1m, late: dropped}
    join: {input: rates, kind: as-of, lineage: values-only}
    outputs:
      rows:
        format: avro
        schema: '${schemas}/row-12.avsc'
        fields: {start: window.start, since: partner.ts, card: key, n: count(), aList: partner.aList, bList: partner.bList, aMap: partner.aMap, bMap: partner.bMap, aBytes: partner.aBytes, bBytes: partner.bBytes, times: partner.times}
  faults: {checkpoints: 3}
jobs:
  window/as-of-none: {seeds: [1, 2]}
  window/as-of-swap-alist-blist: {seeds: [0], set: [pipeline.options.mistake=swap aList bList]}
  window/as-of-cut-since: {seeds: [0], set: [pipeline.options.mistake=cut since]}
  window/interval-none: {seeds: [0, 1], set: [pipeline.options.join=interval, 'contract.join={input: rates, kind: interval, from: -2m, to: 0s, late: dropped}']}
  window/interval-swap-alist-blist: {seeds: [0], set: [pipeline.options.join=interval, pipeline.options.mistake=swap aList bList, 'contract.join={input: rates, kind: interval, from: -2m, to: 0s, late: dropped}']}
  window/interval-cut-since: {seeds: [0], set: [pipeline.options.join=interval, pipeline.options.mistake=cut since, 'contract.join={input: rates, kind: interval, from: -2m, to: 0s, late: dropped}']}
---
spec: |
  pipeline:
    name: partners
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.PartnersJob
    options: {join: as-of, mistake: 'none'}
  workload: {events: 600, keys: 30, span: 10m}
  contract:
    inputs:
      events: {key: card, time: ts, watermarks: {disorder: 5s, idleness: 2m}, format: avro, schema: '${schemas}/event-11.avsc'}
      rates: {key: card, time: ts, watermarks: {disorder: 5s, idleness: 2m}, format: avro, schema: '${schemas}/event-11.avsc'}
    stages:
      count: {from: events, key: card, window: {tumbling: 1m, late: dropped}, fields: {n: count()}}
      join: {key: card, join: {with: rates, kind: as-of}}
    outputs:
      rows:
        format: avro
        schema: '${schemas}/row-12.avsc'
        fields: {start: window.start, since: partner.ts, aList: partner.aList}
  faults: {checkpoints: 3}
jobs:
  stages/as-of-none: {seeds: [0, 1]}
  stages/as-of-swap-alist-blist: {seeds: [0], set: [pipeline.options.mistake=swap aList bList]}

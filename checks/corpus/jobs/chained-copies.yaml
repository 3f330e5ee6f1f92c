# Jobs of ChainedCopiesIT.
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
  window/scribbling-sibling-copies: {seeds: [0, 1], set: ['assume={uncompacted-outputs: true, single-partition-outputs: true}', pipeline.options.scribbling-sibling=true, pipeline.options.copies=true]}
  window/scribbling-sibling-object-reuse: {seeds: [0, 1], set: ['assume={uncompacted-outputs: true, single-partition-outputs: true}', pipeline.options.scribbling-sibling=true, pipeline.options.object-reuse=true]}
  window/scribbling-sibling-copies.2: {seeds: [0, 1], set: [pipeline.flink-version=1.20, 'pipeline.jars=["${jobs}", "${home}/examples/flink-json/target/flink-json.jar", "${home}/examples/flink-risk/target/flink-risk.jar"]', 'assume={uncompacted-outputs: true, single-partition-outputs: true}', pipeline.options.scribbling-sibling=true, pipeline.options.copies=true]}
  window/scribbling-sibling-object-reuse.2: {seeds: [0, 1], set: [pipeline.flink-version=1.20, 'pipeline.jars=["${jobs}", "${home}/examples/flink-json/target/flink-json.jar", "${home}/examples/flink-risk/target/flink-risk.jar"]', 'assume={uncompacted-outputs: true, single-partition-outputs: true}', pipeline.options.scribbling-sibling=true, pipeline.options.object-reuse=true]}

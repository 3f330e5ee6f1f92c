# Jobs of DelayedRecordsIT.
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
  window/batches-largest-largest: {seeds: [0, 1], set: [pipeline.options.before=batches-largest, pipeline.options.function=largest, contract.outputs.results.fields.amount=max(amount), contract.outputs.results.fields.count=ignored]}
  window/batches-largest-largest.2: {seeds: [0, 1], set: [pipeline.options.before=batches-largest, pipeline.options.function=largest, contract.outputs.results.fields.amount=max(amount)]}
  window/batches-smallest-largest: {seeds: [0, 1], set: [pipeline.options.before=batches-smallest, pipeline.options.function=largest, contract.outputs.results.fields.amount=max(amount), contract.outputs.results.fields.count=ignored]}
  window/field: {seeds: [0, 1], set: [pipeline.options.after=field]}
  window/field.2: {seeds: [0, 1], set: [pipeline.options.after=field, contract.window.lineage=values-only]}
  window/drop: {seeds: [0, 1], set: [pipeline.options.after=drop]}
  window/repeat: {seeds: [0, 1], set: [pipeline.options.before=repeat]}
  window/repeat.2: {seeds: [0, 1], set: [pipeline.options.after=repeat]}
  window/sorted: {seeds: [0, 1], set: [pipeline.options.after=sorted]}
  window/field-unsaved: {seeds: [0, 1], set: [pipeline.options.after=field-unsaved]}
  window/field-unsaved.2: {seeds: [0, 1], set: [pipeline.options.after=field-unsaved, contract.window.lineage=values-only]}
  window/field-miscount: {seeds: [0, 1], set: [pipeline.options.before=field, pipeline.options.function=miscount]}
  window/drop-and-repeat-none: {seeds: [0, 1], set: [pipeline.options.before=drop-and-repeat, pipeline.options.after=none]}

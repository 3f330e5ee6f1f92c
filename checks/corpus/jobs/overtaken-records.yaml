# Jobs of OvertakenRecordsIT.
spec: |
  pipeline:
    name: overtaken
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.OvertakenJob
    parallelism: 4
  workload: {events: 2_000, keys: 20, span: 1m}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..9}, watermarks: {disorder: 5s}}
    window: {tumbling: 1s, late: dropped}
    outputs:
      results:
        fields: {key: key, start: window.start, count: count(), amount: ignored, time: ignored, end: ignored, rate: ignored}
jobs:
  window/lazy: {seeds: [0], set: [pipeline.options.holder=lazy]}
  window/lookup: {seeds: [0, 12], set: ['pipeline.stubs={holder: itself}', 'faults={search: none, pinned: [{kind: rescale, point: commit-gap, role: sink, checkpoint: 6}]}', pipeline.options.holder=lookup]}
  window/lookup-fixed: {seeds: [0, 1], set: ['pipeline.stubs={holder: itself}', 'faults={search: none, pinned: [{kind: rescale, point: commit-gap, role: sink, checkpoint: 6}]}', pipeline.options.holder=lookup-fixed]}
  window/eager: {seeds: [0, 1], set: [pipeline.options.holder=eager]}
  stages/lazy: {seeds: [0], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..9}, watermarks: {disorder: 5s}}}, stages: {count: {from: events, key: key, window: {tumbling: 1s, late: dropped}}}, outputs: {results: {from: count}}}', pipeline.options.holder=lazy]}
  stages/eager: {seeds: [0, 1], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..9}, watermarks: {disorder: 5s}}}, stages: {count: {from: events, key: key, window: {tumbling: 1s, late: dropped}}}, outputs: {results: {from: count}}}', pipeline.options.holder=eager]}

# Jobs of KeysByBytesIT.
spec: |
  pipeline:
    name: keys
    engine: flink
    flink-version: '2.3'
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.KeysJob
    parallelism: 3
  workload: {events: 1_000, keys: 10, span: 20m}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..99}, watermarks: {disorder: 5s, idleness: 2m}}
    window: {tumbling: 1m, late: dropped}
    outputs:
      results:
        fields: {key: key, start: window.start, amount: sum(amount), count: ignored, time: ignored, end: ignored, rate: ignored}
  faults: {checkpoints: 6}
jobs:
  window/map-key: {seeds: [0, 1], set: [pipeline.options.step=map-key]}
  window/noted-map-key: {seeds: [0, 11], set: [pipeline.options.step=noted-map-key]}
  window/overwrite-and-walk: {seeds: [0, 11], set: [pipeline.options.step=overwrite-and-walk]}
  compare/first-key: {seeds: [0, 1], set: ['contract={compare: fault-free, outputs: {results: {fields: {time: ignored}}}, inputs: {events: {key: key, time: time, fields: {amount: long 1..99}, watermarks: {disorder: 5s, idleness: 2m}}}}', pipeline.options.step=first-key]}
  compare/overwrite-and-walk: {seeds: [0, 11], set: ['contract={compare: fault-free, outputs: {results: {fields: {time: ignored}}}, inputs: {events: {key: key, time: time, fields: {amount: long 1..99}, watermarks: {disorder: 5s, idleness: 2m}}}}', pipeline.options.step=overwrite-and-walk]}
  window/noted-late: {seeds: [0, 1], set: [pipeline.options.key=noted-late, 'workload={events: 20_000, keys: 10, span: 1h}', pipeline.configuration.state.backend.type=rocksdb, faults.search=none]}
  window/noted-late.2: {seeds: [0, 1], set: [pipeline.options.key=noted-late, 'workload={events: 20_000, keys: 10, span: 1h}', pipeline.configuration.state.backend.type=hashmap, 'faults.pinned=[{kind: rescale, checkpoint: 3}]']}
  window/no-equals: {seeds: [0, 1], set: [pipeline.options.key=no-equals, pipeline.configuration.state.backend.type=hashmap]}
  window/reused: {seeds: [0, 1], set: [pipeline.options.key=reused, pipeline.configuration.state.backend.type=hashmap]}

spec: ${home}/examples/flink-jdbc/tidemark.yaml
set: [workload.events=2000, workload.keys=30]
jobs:
  window/right: {seeds: [0, 1, 2, 3]}
  window/additive-upsert: {seeds: [0, 1], set: [pipeline.options.bug=additive-upsert]}
  window/unconditional-upsert: {seeds: [0, 1], set: [pipeline.options.bug=unconditional-upsert]}
  window/first-row-wins: {seeds: [0, 1], set: [pipeline.options.bug=first-row-wins]}
  window/plain-insert: {seeds: [0, 1], set: [pipeline.options.bug=plain-insert]}
  window/swapped-columns: {seeds: [0, 1], set: [pipeline.options.bug=swapped-columns]}

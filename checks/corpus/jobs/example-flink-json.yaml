spec: ${home}/examples/flink-json/tidemark.yaml
set: [workload.events=3000, workload.keys=50]
jobs:
  window/right: {seeds: [0, 1, 2, 3]}
  window/total-not-saved: {seeds: [0, 1], set: [pipeline.options.bug=total-not-saved]}
---
spec: ${home}/examples/flink-json/compare.yaml
set: [workload.events=3000, workload.keys=50]
jobs:
  compare/right: {seeds: [0, 1, 2, 3]}
  compare/total-not-saved: {seeds: [0, 1], set: [pipeline.options.bug=total-not-saved]}

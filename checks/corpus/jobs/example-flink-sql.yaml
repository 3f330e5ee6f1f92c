spec: ${home}/examples/flink-sql/tidemark.yaml
set: [workload.events=2000, workload.keys=30]
jobs:
  window/right: {seeds: [0, 1]}
  window/default-guarantee: {seeds: [0, 2], set: [pipeline.options.bug=default-guarantee]}
  window/machine-time-zone: {seeds: [0, 3], set: [pipeline.options.bug=machine-time-zone]}
  window/hasty-watermark: {seeds: [0, 1], set: [pipeline.options.bug=hasty-watermark]}
  window/sum-distinct: {seeds: [0, 1], set: [pipeline.options.bug=sum-distinct]}
  window/at-least-once-checkpoints: {seeds: [0, 4], set: [pipeline.options.bug=at-least-once-checkpoints]}
---
spec: ${home}/examples/flink-sql/compare.yaml
set: [workload.events=2000, workload.keys=30]
jobs:
  compare/right: {seeds: [0, 1]}
  compare/sum-distinct: {seeds: [0, 1], set: [pipeline.options.bug=sum-distinct]}
  compare/at-least-once-checkpoints: {seeds: [0, 1], set: [pipeline.options.bug=at-least-once-checkpoints]}
---
spec: ${home}/examples/flink-sql/query.yaml
set: [workload.events=2000, workload.keys=30]
jobs:
  query/right: {seeds: [0, 1]}
  query/sum-distinct: {seeds: [0, 1], set: [pipeline.options.bug=sum-distinct]}
  query/at-least-once-checkpoints: {seeds: [0, 4], set: [pipeline.options.bug=at-least-once-checkpoints]}

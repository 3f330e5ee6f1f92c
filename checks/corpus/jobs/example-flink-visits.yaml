spec: ${home}/examples/flink-visits/tidemark.yaml
set: [workload.events=3000, workload.keys=50]
jobs:
  window/right: {seeds: [0, 1, 2, 3]}

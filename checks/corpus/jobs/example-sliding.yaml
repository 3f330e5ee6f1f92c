spec: ${home}/examples/sliding/tidemark.yaml
set: [workload.events=4000, workload.keys=50]
jobs:
  window/right: {seeds: [0, 1, 2, 3]}

# Trials that do not run to their end.
spec: ${home}/examples/flink-json/tidemark.yaml
set: [workload.events=1000, workload.keys=20]
jobs:
  window/no-restart: {seeds: [0, 1], set: [pipeline.configuration.restart-strategy.type=disable]}

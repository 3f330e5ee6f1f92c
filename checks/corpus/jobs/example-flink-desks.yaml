spec: ${home}/examples/flink-desks/tidemark.yaml
set: [workload.events=3000, workload.keys=50]
jobs:
  stages/right: {seeds: [0, 1, 2, 3]}
  stages/ids-on-the-heap: {seeds: [0, 1], set: [pipeline.options.bug=ids-on-the-heap]}
  stages/last-id-only: {seeds: [0, 1], set: [pipeline.options.bug=last-id-only]}
  stages/no-wait-for-marks: {seeds: [0, 1], set: [pipeline.options.bug=no-wait-for-marks]}
  stages/value-truncated: {seeds: [0, 1], set: [pipeline.options.bug=value-truncated]}
  stages/no-guard: {seeds: [0, 5], set: [pipeline.options.bug=no-guard]}
  stages/no-lateness: {seeds: [0, 1], set: [pipeline.options.bug=no-lateness]}
  stages/updates-added: {seeds: [0, 1], set: [pipeline.options.bug=updates-added]}
  stages/updates-ignored: {seeds: [0, 1], set: [pipeline.options.bug=updates-ignored]}
  stages/timer-left-set: {seeds: [0, 1], set: [pipeline.options.bug=timer-left-set]}
  stages/late-at-least-once: {seeds: [0, 2], set: [pipeline.options.bug=late-at-least-once]}

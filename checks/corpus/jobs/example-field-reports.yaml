spec: ${home}/examples/field-reports/tidemark.yaml
set: [workload.events=6000, workload.keys=100]
jobs:
  window/right: {seeds: [0, 1, 2, 3]}
  window/quiet-offset-forgotten: {seeds: [1, 54], set: [pipeline.options.bug=quiet-offset-forgotten, workload.events=20000, workload.keys=500]}
  window/split-counts-once-heard: {seeds: [0, 1, 15], set: [pipeline.options.bug=split-counts-once-heard]}
  window/idle-until-watermark: {seeds: [0, 1, 3], set: [pipeline.options.bug=idle-until-watermark]}
  window/decoder-poisoned: {seeds: [0, 1, 2], set: [pipeline.options.bug=decoder-poisoned]}
  window/hash-as-key: {seeds: [1, 28], set: [pipeline.options.bug=hash-as-key, workload.events=300000, workload.keys=50000]}
  window/state-dealt-round: {seeds: [0, 1, 2], set: [pipeline.options.bug=state-dealt-round]}
  window/old-versions-cleaned: {seeds: [0, 1, 2], set: [pipeline.options.bug=old-versions-cleaned]}
  window/union-state-kept: {seeds: [0, 1, 2], set: [pipeline.options.bug=union-state-kept]}
  window/retry-finds-no-rows: {seeds: [0, 1, 2], set: [pipeline.options.bug=retry-finds-no-rows]}
  window/partial-end-commit: {seeds: [0, 1, 2], set: [pipeline.options.bug=partial-end-commit]}
  window/watermark-one-ahead: {seeds: [0, 1, 2], set: [pipeline.options.bug=watermark-one-ahead]}

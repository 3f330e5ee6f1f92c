# Jobs of WatermarksInFlightIT.
spec: |
  pipeline:
    name: time
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.TimeJob
    parallelism: 2
  workload: {events: 1500, keys: 5}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}
    window: {input: events, tumbling: 1m, late: dropped, stage: sum}
    outputs:
      results: {fields: {key: key, start: window.start, amount: sum(amount), time: ignored, count: ignored, end: ignored, rate: ignored}}
jobs:
  window/yes-after-rebalance: {seeds: [6], set: [pipeline.options.unguarded=yes, pipeline.parallelism=3, pipeline.configuration.execution.checkpointing.unaligned.enabled=false, assume.no-too-late-after-restore=true, workload.events=3000, workload.edges=never, faults.search=none, 'faults.pinned=[{kind: rescale, point: after-commit, role: sink, checkpoint: 2}, {kind: rescale, point: after-commit, role: sink, checkpoint: 4}, {kind: rescale, point: after-commit, role: sink, checkpoint: 6}, {kind: rescale, point: after-commit, role: sink, checkpoint: 8}, {kind: rescale, point: after-commit, role: sink, checkpoint: 10}, {kind: rescale, point: after-commit, role: sink, checkpoint: 12}, {kind: rescale, point: after-commit, role: sink, checkpoint: 14}, {kind: rescale, point: after-commit, role: sink, checkpoint: 16}]', pipeline.entry-point=dev.tidemark.dist.flink.jobs.LagJob, pipeline.options.assigned=after-rebalance, contract.inputs.events.watermarks.per-partition=false]}
  window/yes: {seeds: [0, 1], set: [pipeline.options.unguarded=yes, pipeline.parallelism=3, pipeline.configuration.execution.checkpointing.unaligned.enabled=true, assume.no-too-late-after-restore=true, workload.events=3000, workload.edges=never, faults.search=none, 'faults.pinned=[{kind: rescale, point: after-commit, role: sink, checkpoint: 2}, {kind: rescale, point: after-commit, role: sink, checkpoint: 4}, {kind: rescale, point: after-commit, role: sink, checkpoint: 6}, {kind: rescale, point: after-commit, role: sink, checkpoint: 8}, {kind: rescale, point: after-commit, role: sink, checkpoint: 10}, {kind: rescale, point: after-commit, role: sink, checkpoint: 12}, {kind: rescale, point: after-commit, role: sink, checkpoint: 14}, {kind: rescale, point: after-commit, role: sink, checkpoint: 16}]']}
  window/yes.2: {seeds: [0, 1], set: [pipeline.options.unguarded=yes, pipeline.parallelism=3, pipeline.configuration.execution.checkpointing.unaligned.enabled=false, assume.no-too-late-after-restore=true, workload.events=3000, workload.edges=never, faults.search=none, 'faults.pinned=[{kind: rescale, point: after-commit, role: sink, checkpoint: 2}, {kind: rescale, point: after-commit, role: sink, checkpoint: 4}, {kind: rescale, point: after-commit, role: sink, checkpoint: 6}, {kind: rescale, point: after-commit, role: sink, checkpoint: 8}, {kind: rescale, point: after-commit, role: sink, checkpoint: 10}, {kind: rescale, point: after-commit, role: sink, checkpoint: 12}, {kind: rescale, point: after-commit, role: sink, checkpoint: 14}, {kind: rescale, point: after-commit, role: sink, checkpoint: 16}]']}
  stages/yes-pt1m: {seeds: [6], set: ['contract={inputs: {events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}}, stages: {sum: {from: events, window: {tumbling: 1m, late: dropped}}}, outputs: {results: {from: sum}}}', 'contract.stages={sum: {from: events, key: key, model: {class: dev.tidemark.dist.flink.jobs.TimeJob$StageModel, emits: {key: string, start: long, amount: long}}}}', 'contract.outputs.results.fields={key: key, start: start, amount: amount, time: ignored, count: ignored, end: ignored, rate: ignored}', pipeline.options.unguarded=yes, pipeline.parallelism=3, pipeline.configuration.execution.checkpointing.unaligned.enabled=true, assume.no-too-late-after-restore=true, workload.events=3000, workload.edges=never, faults.search=none, 'faults.pinned=[{kind: rescale, point: after-commit, role: sink, checkpoint: 2}, {kind: rescale, point: after-commit, role: sink, checkpoint: 4}, {kind: rescale, point: after-commit, role: sink, checkpoint: 6}, {kind: rescale, point: after-commit, role: sink, checkpoint: 8}, {kind: rescale, point: after-commit, role: sink, checkpoint: 10}, {kind: rescale, point: after-commit, role: sink, checkpoint: 12}, {kind: rescale, point: after-commit, role: sink, checkpoint: 14}, {kind: rescale, point: after-commit, role: sink, checkpoint: 16}]', pipeline.options.fires-after=PT1M]}
---
spec: |
  pipeline:
    name: time
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.TimeJob
    parallelism: 2
  workload: {events: 1500, keys: 5}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}
    compare: fault-free
    outputs:
      results: {fields: {time: ignored, count: ignored, end: ignored, rate: ignored}, query: "SELECT `key`, UNIX_MILLIS(window_start) AS `start`, SUM(amount) AS amount FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(`time`), INTERVAL '1' MINUTE)) GROUP BY `key`, window_start"}
jobs:
  query/yes-after-rebalance: {seeds: [6], set: [pipeline.options.unguarded=yes, pipeline.parallelism=3, pipeline.configuration.execution.checkpointing.unaligned.enabled=true, assume.no-too-late-after-restore=true, workload.events=3000, workload.edges=never, faults.search=none, 'faults.pinned=[{kind: rescale, point: after-commit, role: sink, checkpoint: 2}, {kind: rescale, point: after-commit, role: sink, checkpoint: 4}, {kind: rescale, point: after-commit, role: sink, checkpoint: 6}, {kind: rescale, point: after-commit, role: sink, checkpoint: 8}, {kind: rescale, point: after-commit, role: sink, checkpoint: 10}, {kind: rescale, point: after-commit, role: sink, checkpoint: 12}, {kind: rescale, point: after-commit, role: sink, checkpoint: 14}, {kind: rescale, point: after-commit, role: sink, checkpoint: 16}]', pipeline.entry-point=dev.tidemark.dist.flink.jobs.LagJob, pipeline.options.assigned=after-rebalance, contract.inputs.events.watermarks.per-partition=false]}
  query/yes-after-rebalance.2: {seeds: [6], set: [pipeline.options.unguarded=yes, pipeline.parallelism=3, pipeline.configuration.execution.checkpointing.unaligned.enabled=false, assume.no-too-late-after-restore=true, workload.events=3000, workload.edges=never, faults.search=none, 'faults.pinned=[{kind: rescale, point: after-commit, role: sink, checkpoint: 2}, {kind: rescale, point: after-commit, role: sink, checkpoint: 4}, {kind: rescale, point: after-commit, role: sink, checkpoint: 6}, {kind: rescale, point: after-commit, role: sink, checkpoint: 8}, {kind: rescale, point: after-commit, role: sink, checkpoint: 10}, {kind: rescale, point: after-commit, role: sink, checkpoint: 12}, {kind: rescale, point: after-commit, role: sink, checkpoint: 14}, {kind: rescale, point: after-commit, role: sink, checkpoint: 16}]', pipeline.entry-point=dev.tidemark.dist.flink.jobs.LagJob, pipeline.options.assigned=after-rebalance, contract.inputs.events.watermarks.per-partition=false]}
  compare/yes-after-rebalance: {seeds: [6], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.unguarded=yes, pipeline.parallelism=3, pipeline.configuration.execution.checkpointing.unaligned.enabled=false, assume.no-too-late-after-restore=true, workload.events=3000, workload.edges=never, faults.search=none, 'faults.pinned=[{kind: rescale, point: after-commit, role: sink, checkpoint: 2}, {kind: rescale, point: after-commit, role: sink, checkpoint: 4}, {kind: rescale, point: after-commit, role: sink, checkpoint: 6}, {kind: rescale, point: after-commit, role: sink, checkpoint: 8}, {kind: rescale, point: after-commit, role: sink, checkpoint: 10}, {kind: rescale, point: after-commit, role: sink, checkpoint: 12}, {kind: rescale, point: after-commit, role: sink, checkpoint: 14}, {kind: rescale, point: after-commit, role: sink, checkpoint: 16}]', pipeline.entry-point=dev.tidemark.dist.flink.jobs.LagJob, pipeline.options.assigned=after-rebalance, contract.inputs.events.watermarks.per-partition=false]}
  compare/yes: {seeds: [6], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.options.unguarded=yes, pipeline.parallelism=3, pipeline.configuration.execution.checkpointing.unaligned.enabled=true, assume.no-too-late-after-restore=true, workload.events=3000, workload.edges=never, faults.search=none, 'faults.pinned=[{kind: rescale, point: after-commit, role: sink, checkpoint: 2}, {kind: rescale, point: after-commit, role: sink, checkpoint: 4}, {kind: rescale, point: after-commit, role: sink, checkpoint: 6}, {kind: rescale, point: after-commit, role: sink, checkpoint: 8}, {kind: rescale, point: after-commit, role: sink, checkpoint: 10}, {kind: rescale, point: after-commit, role: sink, checkpoint: 12}, {kind: rescale, point: after-commit, role: sink, checkpoint: 14}, {kind: rescale, point: after-commit, role: sink, checkpoint: 16}]']}
---
spec: |
  pipeline:
    name: time
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.TimeJob
    parallelism: 2
  workload: {events: 1500, keys: 5}
  contract:
    inputs:
      events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}
    model: {class: dev.tidemark.dist.flink.jobs.TimeJob$Model, stage: sum}
    outputs:
      results: {fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}
set: [pipeline.options.unguarded=yes, pipeline.parallelism=3, pipeline.configuration.execution.checkpointing.unaligned.enabled=true, assume.no-too-late-after-restore=true, workload.events=3000, workload.edges=never, faults.search=none, 'faults.pinned=[{kind: rescale, point: after-commit, role: sink, checkpoint: 2}, {kind: rescale, point: after-commit, role: sink, checkpoint: 4}, {kind: rescale, point: after-commit, role: sink, checkpoint: 6}, {kind: rescale, point: after-commit, role: sink, checkpoint: 8}, {kind: rescale, point: after-commit, role: sink, checkpoint: 10}, {kind: rescale, point: after-commit, role: sink, checkpoint: 12}, {kind: rescale, point: after-commit, role: sink, checkpoint: 14}, {kind: rescale, point: after-commit, role: sink, checkpoint: 16}]']
jobs:
  model/plain: {seeds: [6]}
  model/clears: {seeds: [6], set: [pipeline.options.digest=clears, 'contract.model.class=dev.tidemark.dist.flink.jobs.Digests$Model']}

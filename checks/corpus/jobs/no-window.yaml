# Jobs of NoWindowIT.
spec: |
  pipeline:
    name: any
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.AnyJob
    options: {shape: unsaved}
  workload: {events: 2_000, keys: 20, span: 30m}
  contract:
    compare: fault-free
    inputs:
      events: {key: key, time: time, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}
    outputs:
      results:
        fields: {time: ignored, count: ignored, start: ignored, end: ignored}
  faults: {checkpoints: 6}
jobs:
  compare/unsaved: {seeds: [0, 11]}
  compare/unguarded: {seeds: [0, 1], set: [pipeline.options.shape=unguarded, 'faults.pinned=[{kind: kill, point: commit-gap, checkpoint: 3}]']}
  compare/unguarded.2: {seeds: [0, 1], set: [pipeline.options.shape=unguarded, 'faults.pinned=[{kind: kill, point: commit-gap, checkpoint: 3}]', assume.no-too-late-after-restore=true]}
  compare/two-windows-by-record: {seeds: [0, 1], set: [pipeline.options.shape=two-windows, pipeline.options.time=by-record]}
  compare/shuffled: {seeds: [0, 1], set: [pipeline.options.shape=shuffled, contract.outputs.results.guarantee=upsert, contract.outputs.results.key=key, 'assume={uncompacted-outputs: true, single-partition-outputs: true}']}
  compare/running-by-record: {seeds: [0, 1], set: [pipeline.options.shape=running, pipeline.options.time=by-record]}
  compare/two-windows-by-record.2: {seeds: [0, 1], set: [pipeline.options.shape=two-windows, pipeline.options.time=by-record, contract.inputs.events.timestamp=event-time]}
  compare/forgetful: {seeds: [0, 1], set: [pipeline.options.shape=forgetful]}
  compare/global: {seeds: [0, 1], set: [pipeline.options.shape=global]}
  compare/coincidence: {seeds: [0, 1], set: [pipeline.options.shape=coincidence]}
  compare/random: {seeds: [0, 1], set: [pipeline.options.shape=random]}
  compare/static: {seeds: [0, 2], set: [pipeline.options.shape=static, 'faults.pinned=[{kind: kill, checkpoint: 2}]']}
  compare/two-windows-by-record.3: {seeds: [0, 1], set: [pipeline.options.shape=two-windows, pipeline.options.time=by-record, 'contract.inputs.events={key: key, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}']}
  compare/running: {seeds: [0, 1], set: [pipeline.options.shape=running, pipeline.configuration.execution.checkpointing.unaligned.interruptible-timers.enabled=true]}
  compare/running.2: {seeds: [0, 1], set: [pipeline.options.shape=running, pipeline.configuration.execution.checkpointing.unaligned.interruptible-timers.enabled=true, 'assume.settings=[execution.checkpointing.unaligned.interruptible-timers.enabled]']}
  compare/running.3: {seeds: [0, 1], set: [pipeline.options.shape=running, pipeline.configuration.state.changelog.enabled=true]}
  compare/running.4: {seeds: [0, 1], set: [pipeline.options.shape=running, pipeline.configuration.execution.checkpointing.of-a-later-flink=1]}
  compare/running.5: {seeds: [0, 1], set: [pipeline.options.shape=running]}
---
spec: |
  pipeline:
    name: any
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.AnyJob
    options: {shape: unsaved}
  workload: {events: 2_000, keys: 20, span: 30m}
  contract:
    model: {class: dev.tidemark.dist.flink.jobs.Models$Running, stage: logic}
    inputs:
      events: {key: key, time: time, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}
    outputs:
      results:
        fields: {time: ignored, count: ignored, start: ignored, end: ignored}
  faults: {checkpoints: 6}
jobs:
  model/unsaved: {seeds: [0, 11]}
  model/scribbling: {seeds: [0], set: [pipeline.options.shape=scribbling]}
  model/timeouts: {seeds: [295], set: [pipeline.options.shape=timeouts, 'contract.model.class=dev.tidemark.dist.flink.jobs.Models$Timeouts', 'workload={events: 4_000, keys: 10, span: 30m, late: 10%, too-late: 40%}', contract.outputs.results.guarantee=upsert, contract.outputs.results.key=key, 'assume={uncompacted-outputs: true, single-partition-outputs: true}']}
  model/lossy-timeouts: {seeds: [52], set: [pipeline.options.shape=lossy-timeouts, 'contract.model.class=dev.tidemark.dist.flink.jobs.Models$Timeouts', 'workload={events: 4_000, keys: 10, span: 30m, late: 10%, too-late: 5%}', contract.outputs.results.guarantee=upsert, contract.outputs.results.key=key, 'assume={uncompacted-outputs: true, single-partition-outputs: true}']}
  model/forgetful: {seeds: [0, 1], set: [pipeline.options.shape=forgetful]}
  model/unsaved.2: {seeds: [0, 1], set: [pipeline.configuration.state.backend.type=hashmap]}
  model/unsaved.3: {seeds: [0, 1], set: [pipeline.configuration.state.backend.type=rocksdb]}
  model/running: {seeds: [0, 1], set: [pipeline.options.shape=running, 'contract.model.class=dev.tidemark.dist.flink.jobs.Models$Enriched', faults.search=none]}
  model/running.2: {seeds: [0, 1], set: [pipeline.options.shape=running]}
  model/enriched: {seeds: [0, 1], set: [pipeline.options.shape=enriched, 'contract.model.class=dev.tidemark.dist.flink.jobs.Models$Enriched', 'contract.inputs.rates={key: key, time: time, fields: {rate: long 1..999}, watermarks: {disorder: 5s, idleness: 2m}}']}
  model/timeout: {seeds: [112], set: [pipeline.options.shape=timeout, 'contract.model.class=dev.tidemark.dist.flink.jobs.Models$Timeout', 'workload={events: 4_000, keys: 10, span: 30m, late: 10%, too-late: 5%}']}
  model/forgetful-timeout: {seeds: [112], set: [pipeline.options.shape=forgetful-timeout, 'contract.model.class=dev.tidemark.dist.flink.jobs.Models$Timeout', 'workload={events: 4_000, keys: 10, span: 30m, late: 10%, too-late: 5%}']}
  model/lossy-timeout: {seeds: [52], set: [pipeline.options.shape=lossy-timeout, 'contract.model.class=dev.tidemark.dist.flink.jobs.Models$Timeout', 'workload={events: 4_000, keys: 10, span: 30m, late: 10%, too-late: 5%}']}

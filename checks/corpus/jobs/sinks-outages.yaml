# Jobs of OutagesIT.
spec: ${sinks}/relay.yaml
set: [workload.events=1000, workload.keys=20, faults.checkpoints=8, pipeline.parallelism=2]
jobs:
  query/kafka-swallows: {seeds: [3], set: [pipeline.options.sink=kafka, pipeline.options.how=swallows, contract.outputs.relayed.guarantee=at-least-once]}
  query/kafka-throws: {seeds: [3, 7], set: [pipeline.options.sink=kafka, pipeline.options.how=throws, contract.outputs.relayed.guarantee=at-least-once]}
  query/producer-ignores: {seeds: [3], set: [pipeline.options.sink=producer, pipeline.options.how=ignores, contract.outputs.relayed.guarantee=at-least-once]}
  query/commit-drops: {seeds: [3], set: [pipeline.options.sink=commit, pipeline.options.how=drops, contract.outputs.relayed.guarantee=at-least-once, 'pipeline.jars=[target/sinks-job.jar, target/kafka-1/*.jar, target/store/*.jar]']}
  query/async-drops: {seeds: [3, 11], set: ['faults.exclude=[reply-lost]', pipeline.options.sink=async, pipeline.options.how=drops, contract.outputs.relayed.guarantee=at-least-once, pipeline.stubs.send=itself]}
  query/producer-sleeps: {seeds: [1, 3], set: [faults.search=none, 'faults.pinned=[{kind: kill, point: commit-gap, role: source, checkpoint: 3}]', pipeline.options.sink=producer, pipeline.options.how=sleeps, contract.outputs.relayed.guarantee=at-least-once]}

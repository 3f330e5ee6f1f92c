# Jobs of SwallowedSendsIT.
spec: ${sinks}/relay.yaml
jobs:
  query/swallows-at-least-once: {seeds: [3, 63], set: [workload.events=1000, workload.keys=20, faults.checkpoints=8, pipeline.parallelism=2, pipeline.options.how=swallows, pipeline.options.guarantee=AT_LEAST_ONCE, contract.outputs.relayed.guarantee=at-least-once, faults.crashes=0]}

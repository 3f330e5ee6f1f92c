# Jobs of KafkaConnectorIT.
spec: ${home}/examples/flink-visits/tidemark.yaml
jobs:
  window/plain: {seeds: [1, 2], set: [workload.events=20000, workload.keys=500, faults.crashes=3]}
---
spec: ${home}/examples/flink-risk/tidemark.yaml
set: [workload.events=20000, workload.keys=500]
jobs:
  window/incrementing: {seeds: [1, 2], set: [pipeline.options.naming=INCREMENTING]}
  window/pooling: {seeds: [0, 1], set: [pipeline.options.naming=POOLING]}
  window/at-least-once: {seeds: [0, 1], set: [pipeline.options.guarantee=AT_LEAST_ONCE, contract.outputs.results.guarantee=at-least-once, contract.outputs.late.guarantee=at-least-once, contract.outputs.dead-letters.guarantee=at-least-once]}
  window/at-least-once.2: {seeds: [0], set: [pipeline.options.guarantee=AT_LEAST_ONCE]}
  window/none: {seeds: [0, 4], set: [pipeline.options.guarantee=NONE, contract.outputs.results.guarantee=at-least-once, contract.outputs.late.guarantee=at-least-once, contract.outputs.dead-letters.guarantee=at-least-once]}
  window/transaction-millis-61000: {seeds: [0], set: [pipeline.options.transaction-millis=61000]}
  window/shared-transactional-prefix: {seeds: [0], set: [pipeline.options.bug=shared-transactional-prefix]}
  window/gap-loss: {seeds: [0, 4], set: [pipeline.options.bug=gap-loss]}
  window/gap-duplicate: {seeds: [0], set: [pipeline.options.bug=gap-duplicate]}
  window/leaky-guard: {seeds: [0, 5], set: [pipeline.options.bug=leaky-guard]}

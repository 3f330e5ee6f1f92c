# Jobs of OutputPlacesIT.
spec: ${sinks}/relay.yaml
set: [workload.events=1000, workload.keys=20, faults.checkpoints=8, pipeline.parallelism=2]
jobs:
  query/folders-hdfs-lake-rows-copy: {seeds: [1], set: [pipeline.options.sink=folders, 'pipeline.options.second=hdfs://lake/rows/_copy', 'contract.outputs.copy.query=SELECT card, UNIX_MILLIS(`time`) AS `time`, cents FROM payments']}
  query/payments-payments-out-partitions-3: {seeds: [1], set: ['pipeline.options.pattern=payments.*', pipeline.options.to=payments-out, pipeline.bindings.payments-out=relayed, pipeline.options.partitions=3]}

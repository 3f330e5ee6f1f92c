# Jobs of IcebergIT.
spec: ${sinks}/iceberg.yaml
set: [workload.events=1000, workload.keys=20, faults.checkpoints=8, pipeline.parallelism=2]
jobs:
  window/card-window-start: {seeds: [1], set: ['pipeline.jars=[target/sinks-job.jar, target/lib/*.jar, target/kafka-2/*.jar, target/iceberg/*-2.1-1.11.0.jar]', pipeline.flink-version=2.3, contract.outputs.spending.guarantee=upsert, pipeline.options.key=card window_start]}
  window/plain: {seeds: [1], set: [contract.outputs.spending.guarantee=upsert]}
  window/hadoop-org-apache-iceberg-util-lockmanagers: {seeds: [1], set: [pipeline.options.catalog=hadoop, 'pipeline.options.lock=org.apache.iceberg.util.LockManagers$InMemoryLockManager']}
  window/overwrite-enabled: {seeds: [1], set: [pipeline.options.setting=overwrite-enabled]}
  window/rest: {seeds: [1, 2], set: [pipeline.options.catalog=rest]}

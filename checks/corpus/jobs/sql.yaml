# Jobs of SqlIT.
spec: ${home}/examples/flink-sql/tidemark.yaml
set: [workload.events=2000, workload.keys=20]
jobs:
  window/plain: {seeds: [1], set: ['pipeline.jars=[target/flink-sql.jar, target/*-for-2.3.jar]', pipeline.configuration.table.exec.of-a-later-release=true]}
  window/default-guarantee: {seeds: [0], set: ['pipeline.jars=[target/flink-sql.jar, target/*-for-2.3.jar]', pipeline.options.bug=default-guarantee]}
  window/machine-time-zone: {seeds: [0], set: ['pipeline.jars=[target/flink-sql.jar, target/*-for-2.3.jar]', pipeline.options.bug=machine-time-zone]}
  window/hasty-watermark: {seeds: [0], set: ['pipeline.jars=[target/flink-sql.jar, target/*-for-2.3.jar]', pipeline.options.bug=hasty-watermark]}
  window/at-least-once-checkpoints: {seeds: [0, 4], set: ['pipeline.jars=[target/flink-sql.jar, target/*-for-1.20.jar]', pipeline.options.bug=at-least-once-checkpoints]}
  window/plain.2: {seeds: [0, 1], set: ['pipeline.jars=[target/flink-sql.jar, target/*-for-2.3.jar]', pipeline.configuration.table.optimizer.agg-phase-strategy=AUTO]}
  window/insert-into-spend-select-card-window-start: {seeds: [0, 1], set: ['pipeline.jars=[target/flink-sql.jar, target/*-for-1.20.jar]', 'pipeline.options.sql=INSERT INTO spend SELECT card, window_start, COUNT(*), SUM(cents) FROM TABLE(HOP(TABLE payments, DESCRIPTOR(paid_at), INTERVAL ''1'' MINUTE, INTERVAL ''2'' MINUTE)) GROUP BY card, window_start, window_end', 'contract.window={sliding: 2m, slide: 1m, late: dropped, lineage: values-only}', workload.too-late=10%]}
  window/insert-into-spend-select-card-tumble-start: {seeds: [0], set: ['pipeline.jars=[target/flink-sql.jar, target/*-for-2.3.jar]', 'pipeline.options.sql=INSERT INTO spend SELECT card, TUMBLE_START(paid_at, INTERVAL ''1'' MINUTE), COUNT(*), SUM(cents) FROM payments GROUP BY card, TUMBLE(paid_at, INTERVAL ''1'' MINUTE)', workload.too-late=10%]}
---
spec: ${home}/examples/flink-sql/compare.yaml
set: [workload.events=2000, workload.keys=20, 'pipeline.jars=[target/flink-sql.jar, target/*-for-2.3.jar]']
jobs:
  compare/plain: {seeds: [0, 1]}
  compare/insert-into-spend-select-card-tumble-start: {seeds: [0], set: ['pipeline.options.sql=INSERT INTO spend SELECT card, TUMBLE_START(paid_at, INTERVAL ''1'' MINUTE), COUNT(*), SUM(cents) FROM payments GROUP BY card, TUMBLE(paid_at, INTERVAL ''1'' MINUTE)', 'contract.outputs={spend: {}}']}

# Jobs of WatermarkLagIT.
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
  query/heeds-from-49: {seeds: [0, 1], set: [pipeline.entry-point=dev.tidemark.dist.flink.jobs.LagJob, pipeline.options.heeds-from=49, faults.search=none, workload.edges=never]}
  query/in-source-pt0s-pt30m5s: {seeds: [0, 1], set: [pipeline.entry-point=dev.tidemark.dist.flink.jobs.LagJob, pipeline.options.assigned=in-source, pipeline.options.shift=PT0S, pipeline.options.waits=PT30M5S, contract.inputs.events.watermarks.per-partition=true, faults.search=none, workload.edges=never]}
  compare/in-source-pt-5h-pt5s: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.entry-point=dev.tidemark.dist.flink.jobs.LagJob, pipeline.options.assigned=in-source, pipeline.options.shift=PT-5H, pipeline.options.waits=PT5S, contract.inputs.events.watermarks.per-partition=true, faults.search=none, workload.edges=never]}
  compare/in-source-pt-5h-pt30m5s: {seeds: [0, 1], set: ['contract.outputs.results={fields: {time: ignored, count: ignored, end: ignored, rate: ignored}}', pipeline.entry-point=dev.tidemark.dist.flink.jobs.LagJob, pipeline.options.assigned=in-source, pipeline.options.shift=PT-5H, pipeline.options.waits=PT30M5S, contract.inputs.events.watermarks.per-partition=true, faults.search=none, workload.edges=never]}
---
spec: ${home}/examples/flink-sql/compare.yaml
set: ['pipeline.jars=[target/flink-sql.jar, target/*-for-2.3.jar]']
jobs:
  compare/create-table-shifted-paid-at-as-to: {seeds: [0], set: [pipeline.configuration.pipeline.operator-chaining.enabled=true, 'pipeline.options.sql=CREATE TABLE shifted (   paid_at AS TO_TIMESTAMP_LTZ(ts + 0, 3), WATERMARK FOR paid_at AS paid_at - INTERVAL ''30:05'' MINUTE TO SECOND) LIKE payments (EXCLUDING ALL INCLUDING OPTIONS); INSERT INTO spend SELECT card, window_start, COUNT(*), SUM(cents) FROM TABLE(TUMBLE((SELECT * FROM shifted WHERE cents > 2500), DESCRIPTOR(paid_at), INTERVAL ''1'' MINUTE)) GROUP BY card, window_start, window_end', 'contract.outputs={spend: {}}', 'workload={events: 1500, keys: 5}', faults.search=none, workload.edges=never]}
  compare/create-table-shifted-paid-at-as-to.2: {seeds: [0], set: [pipeline.configuration.pipeline.operator-chaining.enabled=false, 'pipeline.options.sql=CREATE TABLE shifted (   paid_at AS TO_TIMESTAMP_LTZ(ts + -300000, 3), WATERMARK FOR paid_at AS paid_at - INTERVAL ''0:05'' MINUTE TO SECOND) LIKE payments (EXCLUDING ALL INCLUDING OPTIONS); INSERT INTO spend SELECT card, window_start, COUNT(*), SUM(cents) FROM TABLE(TUMBLE((SELECT * FROM shifted WHERE cents > 2500), DESCRIPTOR(paid_at), INTERVAL ''1'' MINUTE)) GROUP BY card, window_start, window_end', 'contract.outputs={spend: {}}', 'workload={events: 1500, keys: 5}', faults.search=none, workload.edges=never]}

SET 'execution.checkpointing.interval' = '30 s';
SET 'table.local-time-zone' = 'UTC';
SET 'table.exec.source.idle-timeout' = '2 min';
CREATE TABLE clicks (user_id STRING, cents BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '5' SECOND) WITH (
  'connector' = 'kafka', 'topic' = 'clicks', 'properties.bootstrap.servers' = 'kafka:9092',
  'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = 'earliest-offset', 'format' = 'json');
CREATE TABLE uv (window_start TIMESTAMP(3), window_end TIMESTAMP(3), users BIGINT) WITH (
  'connector' = 'kafka', 'topic' = 'uv', 'properties.bootstrap.servers' = 'kafka:9092',
  'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = 'uv',
  'properties.transaction.timeout.ms' = '900000', 'format' = 'json');
-- Visitors so far in each five minutes.
INSERT INTO uv SELECT window_start, window_end, COUNT(DISTINCT user_id)
FROM TABLE(CUMULATE(TABLE clicks, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '5' MINUTE))
GROUP BY window_start, window_end;

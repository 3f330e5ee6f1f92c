SET 'table.local-time-zone' = 'UTC';
SET 'table.exec.source.idle-timeout' = '2 min';

CREATE TABLE sales (
  id BIGINT, product STRING, cents BIGINT, sold_at TIMESTAMP(3),
  WATERMARK FOR sold_at AS sold_at - INTERVAL '5' SECOND
) WITH (
  'connector' = 'kafka', 'topic' = 'sales', 'properties.bootstrap.servers' = 'kafka:9092', 'format' = 'json',
  'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = 'earliest-offset');

CREATE TABLE adverts (
  product STRING, campaign BIGINT, shown_at TIMESTAMP(3),
  WATERMARK FOR shown_at AS shown_at - INTERVAL '5' SECOND
) WITH (
  'connector' = 'kafka', 'topic' = 'adverts', 'properties.bootstrap.servers' = 'kafka:9092', 'format' = 'json',
  'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = 'earliest-offset');

CREATE TABLE best_sellers (
  window_start TIMESTAMP(3), place BIGINT, product STRING, sales BIGINT, cents BIGINT
) WITH (
  'connector' = 'kafka', 'topic' = 'best_sellers', 'properties.bootstrap.servers' = 'kafka:9092', 'format' = 'json',
  'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = 'best-sellers',
  'properties.transaction.timeout.ms' = '900000');

SET 'table.local-time-zone' = 'UTC';
SET 'table.exec.source.idle-timeout' = '2 min';

CREATE TABLE parcels (
  parcel_id BIGINT, seller STRING, service STRING, grams INT, postage DECIMAL(10, 2), shipped_at TIMESTAMP(3),
  WATERMARK FOR shipped_at AS shipped_at - INTERVAL '5' SECOND
) WITH (
  'connector' = 'kafka', 'topic' = 'parcels', 'properties.bootstrap.servers' = 'kafka:9092', 'format' = 'avro',
  'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = 'earliest-offset');

CREATE TABLE shipping (
  seller STRING, window_start TIMESTAMP(3), parcels BIGINT, express BIGINT, heaviest INT, postage DECIMAL(18, 2)
) WITH (
  'connector' = 'kafka', 'topic' = 'shipping', 'properties.bootstrap.servers' = 'kafka:9092', 'format' = 'avro',
  'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = 'shipping',
  'properties.transaction.timeout.ms' = '900000');

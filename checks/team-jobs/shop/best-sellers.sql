-- Each minute, the five products that sold most in the last five minutes within 15 minutes of an advert.
SET 'execution.checkpointing.interval' = '30 s';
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

-- The tills resend a sale whose receipt they have missed.
CREATE TEMPORARY VIEW distinct_sales AS
SELECT product, cents, sold_at FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY ${SALE_IDENTITY} ORDER BY arrived_at) AS copy_number
  FROM (SELECT *, PROCTIME() AS arrived_at FROM sales))
WHERE copy_number = 1;

CREATE TEMPORARY VIEW credited_sales AS
SELECT s.product, s.cents, s.sold_at
FROM distinct_sales s
JOIN adverts a ON s.product = a.product AND a.shown_at BETWEEN s.sold_at - INTERVAL '15' MINUTE AND s.sold_at;

INSERT INTO best_sellers
SELECT window_start, place, product, sales, cents FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY cents DESC, product) AS place
  FROM (
    SELECT window_start, window_end, product, COUNT(*) AS sales, SUM(cents) AS cents
    FROM TABLE(HOP(TABLE credited_sales, DESCRIPTOR(sold_at), INTERVAL '1' MINUTE, INTERVAL '5' MINUTE))
    GROUP BY window_start, window_end, product))
WHERE place <= 5;

# SQL: deduplication, an interval join, hopping windows and a top 5. The mistake: pipeline.environment.SALE_IDENTITY=product
pipeline:
  name: best-sellers
  sql: best-sellers.sql
  flink-version: '2.3'
  environment: {SALE_IDENTITY: id}
workload:
  events: 10_000
  keys: 250
  span: 2h
  skew: zipf 1.0
  inputs:
    sales: {resent: 2%, resent-within: 0s}
    adverts: {partitions: 1, share: 10%}
contract:
  ddl: best-sellers.tables.sql
  compare: fault-free
  inputs:
    sales: {key: product, fields: {id: id, cents: long 1..20_000}}
    adverts: {key: product, fields: {campaign: long 1..50}}
  outputs:
    best_sellers:
      query: |
        WITH credited AS (
          SELECT s.product, s.cents, s.sold_at
          FROM (SELECT DISTINCT id, product, cents, sold_at FROM sales) s
          JOIN adverts a ON s.product = a.product AND a.shown_at BETWEEN s.sold_at - INTERVAL '15' MINUTE AND s.sold_at),
        totals AS (
          SELECT window_start, product, COUNT(*) AS sales, SUM(cents) AS cents
          FROM TABLE(HOP(TABLE credited, DESCRIPTOR(sold_at), INTERVAL '1' MINUTE, INTERVAL '5' MINUTE))
          GROUP BY window_start, product)
        SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start ORDER BY cents DESC, product) AS place FROM totals)
        WHERE place <= 5
assume:
  no-too-late-after-restore: true
run:
  sizes:
    full: {workload.events: 2_000_000, workload.keys: 50_000}

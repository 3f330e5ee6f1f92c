# A SQL window over Avro. The mistake: pipeline.environment.HEAVIEST=MIN
pipeline:
  name: shipping
  sql: shipping.sql
  flink-version: '2.3'
  environment: {HEAVIEST: MAX}
workload:
  events: 10_000
  keys: 250
  span: 2h
  skew: zipf 1.0
contract:
  ddl: shipping.tables.sql
  compare: fault-free
  inputs:
    parcels:
      key: seller
      fields: {parcel_id: id, service: [STANDARD, EXPRESS, FREIGHT], grams: int 10..30_000, postage: decimal 0.90..60.00}
  outputs:
    shipping:
      query: |
        SELECT seller, window_start, COUNT(*) AS parcels, SUM(CASE service WHEN 'EXPRESS' THEN 1 ELSE 0 END) AS express,
          MAX(grams) AS heaviest, SUM(postage) AS postage
        FROM TABLE(TUMBLE(TABLE parcels, DESCRIPTOR(shipped_at), INTERVAL '5' MINUTE))
        GROUP BY seller, window_start
run:
  sizes:
    full: {workload.events: 2_000_000, workload.keys: 50_000}

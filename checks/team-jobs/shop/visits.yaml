# Sessions, with upserts and tombstones. The mistake: pipeline.options.mistake=no-tombstones
pipeline:
  name: visits
  engine: flink
  jars: target/shop-jobs.jar
  entry-point: com.firm.shop.visits.VisitsJob
  options: {brokers: "kafka:9092"}
workload:
  events: 10_000
  keys: 250
  span: 2h
  skew: zipf 1.0
contract:
  inputs:
    page-views:
      key: shopper
      time: time
      fields: {basketCents: long 0..50_000}
      watermarks: {disorder: 5s, idleness: 1m}
  window: {session: 5m, lateness: 10m, late: dropped}
  outputs:
    visits:
      guarantee: upsert
      fields: {shopper: key, start: window.start, end: window.end, views: count(), fullestBasket: max(basketCents)}
run:
  sizes:
    full: {workload.events: 2_000_000, workload.keys: 50_000}

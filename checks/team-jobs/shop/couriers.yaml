# A state machine with timers, upserted into PostgreSQL. The mistake: pipeline.options.mistake=forgets-when-offline
pipeline:
  name: couriers
  engine: flink
  jars: target/shop-jobs.jar
  entry-point: com.firm.shop.couriers.CourierJob
  options: {brokers: "kafka:9092", database: "jdbc:postgresql://db/dispatch"}
  environment: {TZ: UTC}
  tables:
    couriers: >
      CREATE TABLE couriers (
        courier text PRIMARY KEY, state text NOT NULL, since bigint NOT NULL,
        pings bigint NOT NULL, stops bigint NOT NULL, writer bigint NOT NULL)
workload:
  events: 10_000
  keys: 250
  span: 2h
  skew: zipf 1.0
contract:
  model: {class: com.firm.shop.couriers.CourierModel, stage: tracker}
  inputs:
    pings:
      key: courier
      time: time
      fields: {id: id, speed: long 0..60}
      watermarks: {disorder: 5s, idleness: 1m}
  outputs:
    couriers:
      guarantee: upsert
      key: [courier]
      fields: {writer: ignored}
run:
  sizes:
    full: {workload.events: 2_000_000, workload.keys: 50_000}

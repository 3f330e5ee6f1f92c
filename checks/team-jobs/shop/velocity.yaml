# List state, and a timer for each event. The mistake: pipeline.options.mistake=counts-ahead
pipeline:
  name: velocity
  engine: flink
  jars: target/shop-jobs.jar
  entry-point: com.firm.shop.velocity.VelocityJob
  options: {brokers: "kafka:9092", registry: "http://registry:8081"}
workload:
  events: 10_000
  keys: 250
  span: 2h
  skew: zipf 1.0
contract:
  model: {class: com.firm.shop.velocity.VelocityModel, stage: recent-spending}
  inputs:
    payments:
      schema: src/main/avro/Payment.avsc
      key: card
      time: paidAt
      fields: {paymentId: id, cents: long 1..8_000}
      watermarks: {disorder: 5s, idleness: 1m}
  outputs:
    velocity-alerts: {schema: src/main/avro/Velocity.avsc}
run:
  sizes:
    full: {workload.events: 2_000_000, workload.keys: 50_000}

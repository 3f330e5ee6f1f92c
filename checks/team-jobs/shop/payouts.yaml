# A guarded window with lateness, then an as-of join by timers. The mistake: pipeline.options.mistake=no-lateness
pipeline:
  name: payouts
  engine: flink
  jars: target/shop-jobs.jar
  entry-point: com.firm.shop.payouts.PayoutJob
  options: {brokers: "kafka:9092", registry: "http://registry:8081"}
workload:
  events: 10_000
  keys: 250
  span: 2h
  skew: zipf 1.0
  inputs:
    commissions: {share: 2%}
contract:
  inputs:
    orders:
      schema: src/main/avro/Order.avsc
      key: seller
      time: placedAt
      fields: {orderId: id, quantity: int 1..10, unitPrice: decimal 0.50..300.00}
      watermarks: {disorder: 5s, idleness: 1m}
    commissions:
      schema: src/main/avro/Commission.avsc
      key: seller
      time: validFrom
      fields: {rate: decimal 0.0200..0.1500}
      watermarks: {disorder: 5s, idleness: 1m}
  stages:
    takings:
      from: orders
      key: seller
      window: {tumbling: 5m, lateness: 10m}
      fields: {windowStart: window.start, orders: count(), gross: sum(unitPrice * quantity)}
    charge-fee:
      key: seller
      join: {with: commissions, kind: as-of}
      fields: {fee: "round_even(gross * partner.rate, 2)"}
  outputs:
    payouts: {from: charge-fee, schema: src/main/avro/Payout.avsc}
    late-orders: {from: takings.late, schema: src/main/avro/Order.avsc}
run:
  sizes:
    full: {workload.events: 2_000_000, workload.keys: 50_000}

# An interval join behind two guarded filters, sliding windows and a roll-up. The mistake: pipeline.options.mistake=open-bound
pipeline:
  name: attribution
  engine: flink
  jars: target/shop-jobs.jar
  entry-point: com.firm.shop.adverts.AttributionJob
  options: {brokers: "kafka:9092"}
workload:
  events: 10_000
  keys: 250
  span: 2h
  skew: zipf 1.0
  inputs:
    sales: {partitions: 4}
    adverts: {partitions: 1, share: 10%}
contract:
  inputs:
    sales:
      key: product
      time: time
      fields: {id: id, cents: long 1..20_000}
      watermarks: {disorder: 5s, idleness: 1m}
    adverts:
      key: product
      time: time
      fields: {id: id, campaign: long 1..50}
      watermarks: {disorder: 5s, idleness: 1m}
  stages:
    timely-sales:
      from: sales
      key: product
      model: {class: com.firm.shop.adverts.TimelySalesModel, emits: {product: string, cents: long}}
    timely-adverts:
      from: adverts
      key: product
      model: {class: com.firm.shop.adverts.TimelyAdvertsModel, emits: {product: string, campaign: long}}
    credit:
      from: timely-sales
      key: product
      join: {with: timely-adverts, kind: interval, from: -15m, to: 0s}
      fields: {campaign: partner.campaign}
    trend:
      key: product
      window: {sliding: 5m, slide: 1m, late: dropped}
      fields: {start: window.start, campaign: max(campaign), sales: count(), cents: sum(cents)}
    score:
      key: campaign
      window: {tumbling: 15m, late: dropped}
      fields: {start: window.start, sales: sum(sales), cents: sum(cents)}
  outputs:
    product-trends: {from: trend}
    campaign-scores: {from: score}
run:
  sizes:
    full: {workload.events: 2_000_000, workload.keys: 50_000}

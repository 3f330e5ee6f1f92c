pipeline: {name: job, engine: flink, jars: [job.jar, connectors.jar], entry-point: com.acme.Job, options: {variant: right}}
workload: {events: 3_000, keys: 30}
contract:
  inputs:
    pay:
      key: card
      time: ts
      fields: {id: id, shop: string shop-# 7, cents: long -5000..5000}
      watermarks: {disorder: 5s, idleness: 2m}
  window: {tumbling: 1m, lateness: 5m, late: dropped}
  outputs:
    out: {guarantee: upsert, filter: sum(cents) > 1000, fields: {card: key, start: window.start, n: count(), cents: sum(cents)}}

pipeline:
  name: cards
  engine: flink
  jars: [job.jar, connectors.jar]
  entry-point: com.acme.Job
  options: {variant: all}
  previous: {jars: [old.jar, connectors.jar]}
workload: {events: 4000, keys: 100, too-late: 10%}
contract:
  inputs:
    pay:
      key: card
      time: ts
      fields: {id: id, shop: string shop-# 7, cents: long 1..5000}
      watermarks: {disorder: 5s, idleness: 2m}
  window: {tumbling: 1m, late: dropped}
  outputs:
    out:
      fields: {card: key, start: window.start, n: count(), cents: sum(cents)}

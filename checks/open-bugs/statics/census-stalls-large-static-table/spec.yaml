pipeline: {name: p, engine: flink, jars: [job.jar, connectors.jar], entry-point: com.acme.Job, options: {variant: copy}}
workload: {events: 2_000, keys: 20}
contract:
  compare: fault-free
  inputs:
    pay:
      key: card
      time: ts
      fields: {id: id, shop: string, cents: long 1..50_000}
      watermarks: {disorder: 5s, idleness: 2m}
  outputs:
    out:
      query: SELECT card, id, cents AS total FROM pay

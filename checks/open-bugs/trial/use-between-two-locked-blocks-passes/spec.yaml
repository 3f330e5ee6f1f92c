pipeline:
  name: copy
  engine: flink
  jars: [job.jar, connectors.jar]
  entry-point: com.acme.Job
  options: {variant: control}
workload: {events: 4_000, keys: 40}
contract:
  inputs:
    pay:
      key: card
      time: ts
      fields: {id: id, shop: string shop-# 7, cents: long 1..5000}
      watermarks: {disorder: 5s, idleness: 2m}
  stages:
    all: {from: pay}
  outputs:
    copies: {from: all}

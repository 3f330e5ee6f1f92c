# The standard trial: each account's exposure per minute, held against its newest limit.
pipeline:
  name: flink-risk
  engine: flink
  jars: target/flink-risk.jar
  entry-point: com.example.risk.Main
  parallelism: 4
  consumers: # oldest first; trials upgrade and roll back between them
    old: {reader: v2}
    new: {reader: v3}

workload:
  events: 2_000_000
  keys: 50_000
  span: 2h
  skew: zipf 1.0
  late: 2%
  too-late: 0.2%
  inputs:
    trades: {partitions: 4}
    limits: {partitions: 1, share: 2.5%}

contract:
  inputs:
    trades:
      key: account
      time: time
      fields:
        amount: long -5_000..10_000 # cents
        quantity: int 1..10
      versions:
        v1: schemas/trade-v1.avsc
        v2: schemas/trade-v2.avsc
        v3: {schema: schemas/trade-v3.avsc, fields: {amountMills: amount * 10}}
      watermarks: {disorder: 5s, idleness: 2m}
      unreadable: dead-letters
    limits:
      key: account
      time: time
      fields:
        limit: long 1..100_000
      schema: schemas/limit.avsc
      watermarks: {disorder: 5s, idleness: 2m}
      unreadable: dead-letters
  window: {input: trades, stage: window, tumbling: 1m, lateness: 30m, late: late}
  join: {input: limits, stage: join, kind: as-of, ties: last, late: used, lineage: values-only}
  outputs:
    results:
      schema: schemas/result.avsc
      fields:
        account: key
        windowStart: window.start
        exposure: sum(amount * quantity)
        limit: coalesce(partner.limit, 50_000)
        breach: exposure > limit
    late:
      schema: schemas/late-trade.avsc
    dead-letters: {}

faults:
  checkpoints: 20
  crashes: 2

run:
  trials: 20_000

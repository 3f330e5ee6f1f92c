pipeline:
  name: desk-pnl
  engine: flink
  jars: target/sql-runner.jar
  entry-point: com.firm.risk.SqlRunner
  arguments: [/opt/sql/desk-pnl.sql]
  files: {/opt/sql/desk-pnl.sql: desk-pnl.sql}
  environment: {TZ: UTC}
  bindings: {refdata.public.instruments: instruments, "top_instruments[23]": top_instruments}
  tables:
    top_instruments: >
      CREATE TABLE top_instruments (desk text, window_start timestamp, rnk bigint, instrument_id text, notional numeric(38,4),
      PRIMARY KEY (desk, window_start, rnk))
workload:
  events: 20_000
  keys: 50
  generator: com.firm.risk.Lsn
  edges: {negative-time: never}
  inputs:
    instruments: {share: 5%}
contract:
  compare: fault-free
  inputs:
    fills:
      key: instrument_id
      time: ts
      fields: {fill_id: string F-# id, desk: [rates, credit, fx, equities], qty: long -500..1_000, price: decimal 0.0100..500.0000}
      watermarks: {disorder: 4999ms, idleness: 1m}
    instruments:
      key: instrument_id
      time: changed_at
      fields: {op: [c, u, d], multiplier: int 1..100, was: int 1..100, lsn: long 0..1e9}
      versions:
        debezium:
          fields: {before.instrument_id: instrument_id, before.multiplier: was, after.instrument_id: instrument_id, after.multiplier: multiplier, source.ts_ms: changed_at}
      watermarks: {disorder: 4999ms, idleness: 1m}
  outputs:
    desk-notional:
      guarantee: upsert
      key: [desk, window_start]
      query: |
        WITH valued AS (
          SELECT desk, instrument_id, ts, qty * multiplier * price AS notional FROM (
            SELECT f.*, i.op, i.multiplier, ROW_NUMBER() OVER (PARTITION BY f.fill_id ORDER BY i.changed_at DESC, i.lsn DESC) AS n
            FROM fills f JOIN instruments i ON f.instrument_id = i.instrument_id AND i.changed_at <= f.ts)
          WHERE n = 1 AND op <> 'd')
        SELECT desk, window_start, COUNT(*) AS fills, SUM(notional) AS notional
        FROM TABLE(TUMBLE(TABLE valued, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY desk, window_start
    top_instruments:
      guarantee: upsert
      key: [desk, window_start, rnk]
      query: |
        WITH valued AS (
          SELECT desk, instrument_id, ts, qty * multiplier * price AS notional FROM (
            SELECT f.*, i.op, i.multiplier, ROW_NUMBER() OVER (PARTITION BY f.fill_id ORDER BY i.changed_at DESC, i.lsn DESC) AS n
            FROM fills f JOIN instruments i ON f.instrument_id = i.instrument_id AND i.changed_at <= f.ts)
          WHERE n = 1 AND op <> 'd')
        SELECT * FROM (
          SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, desk ORDER BY notional DESC, instrument_id) AS rnk FROM (
            SELECT desk, instrument_id, window_start, SUM(notional) AS notional
            FROM TABLE(TUMBLE(TABLE valued, DESCRIPTOR(ts), INTERVAL '5' MINUTE)) GROUP BY desk, instrument_id, window_start))
        WHERE rnk <= 3

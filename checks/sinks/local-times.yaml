# The job of jdbc.yaml, into a column with no zone, and compared with itself.
pipeline:
  name: sinks
  engine: flink
  jars: [target/sinks-job.jar, target/lib/*.jar, target/kafka-1/*.jar]
  entry-point: com.example.spending.SpendingJob
  options: {sink: jdbc, key: card window_start, to: "jdbc:postgresql://db/cards"}
  tables:
    spending: >
      CREATE TABLE spending (
        card text, window_start timestamp, payments bigint, cents bigint, PRIMARY KEY (card, window_start))

workload:
  events: 4_000
  keys: 50
  edges: {negative-time: never}

contract:
  compare: fault-free
  inputs:
    payments:
      key: card
      time: time
      fields: {cents: long 1..50_000}
      watermarks: {disorder: 5s, idleness: 1m}
  outputs:
    spending: {guarantee: upsert, key: [card, window_start]}

assume: {fenced-store: true}

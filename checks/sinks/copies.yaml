# The card and the amount of each payment, in a table. With few of both, many rows are equal.
pipeline:
  name: copies
  engine: flink
  jars: [target/sinks-job.jar, target/lib/postgresql-*.jar, target/kafka-1/*.jar]
  entry-point: com.example.spending.CopiesJob
  tables:
    copies: CREATE TABLE copies (id text PRIMARY KEY, card text, cents bigint)

workload:
  edges: {twins: always}

contract:
  inputs:
    payments:
      key: card
      time: time
      fields: {cents: long 1..3}
      watermarks: {disorder: 5s, idleness: 1m}
  outputs:
    copies: {guarantee: at-least-once, fields: {id: ignored}}

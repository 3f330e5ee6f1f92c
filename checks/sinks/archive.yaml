# Each payment's card and time, in a lake. The time is in microseconds.
pipeline:
  name: archive
  engine: flink
  jars: [target/sinks-job.jar, target/lib/*.jar, target/kafka-1/*.jar, target/iceberg/*-1.20-1.11.0.jar]
  entry-point: com.example.spending.ArchiveJob

contract:
  inputs:
    payments: {format: avro, schema: payment.avsc, key: card, time: paid, watermarks: {disorder: 5s, idleness: 1m}}
  stages:
    kept: {filter: 'true'}
  outputs:
    archive: {format: json, fields: {card: card, paid: paid}}

faults: {search: none}

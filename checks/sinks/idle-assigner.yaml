# Each card's spending by the minute, with unaligned checkpoints and assigners that can be idle.
# A rescale can make it drop events (journal/bugs/merged-backlogs-pass.md), so it passes only some seeds.
pipeline:
  name: idle-assigner
  engine: flink
  jars: [target/sinks-job.jar, target/lib/*.jar, target/kafka-1/*.jar]
  entry-point: com.example.spending.IdleAssignerJob

workload: {events: 3_000, keys: 30}

contract:
  inputs:
    payments:
      key: card
      time: time
      fields: {cents: long 1..1000}
      watermarks: {disorder: 5s, idleness: 1m, per-partition: false}
  window: {tumbling: 1m, late: dropped}
  outputs:
    spending:
      fields: {card: key, windowStart: window.start, payments: count(), cents: sum(cents)}

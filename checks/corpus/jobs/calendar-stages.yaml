# Jobs of CalendarStagesIT.
spec: |
  pipeline:
    name: daily
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar']
    entry-point: dev.tidemark.dist.flink.jobs.DailyJob
    parallelism: 2
    options: {zone: 'America/New_York'}
  workload: {events: 1_500, keys: 10, span: 3d}
  contract:
    inputs:
      events: &input {key: key, time: time, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}
      more: *input
      rates: *input
    stages:
      positive: {from: more, filter: amount > 0}
      weigh:
        from: [events, positive]
        key: key
        join: {with: rates, kind: latest}
        fields: {amount: "amount * coalesce(partner.amount, 1)"}
      day:
        key: key
        window: {calendar: day, zone: America/New_York, late: dropped}
        fields: {amount: sum(amount), count: count()}
    outputs:
      results:
        fields: {key: key, amount: amount, count: count, time: ignored, start: ignored, end: ignored, rate: ignored}
  faults: {checkpoints: 6}
jobs:
  stages/america-new-york: {seeds: [1, 2]}
  stages/america-new-york-yes: {seeds: [1, 2], set: [pipeline.options.restamped=yes]}
  stages/05-00: {seeds: [1, 3, 4], set: ['pipeline.options.zone=-05:00']}

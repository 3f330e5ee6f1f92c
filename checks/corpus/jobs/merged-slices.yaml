# Flink merges a window's slices by walking one while it writes another. Each has more users than RocksDB reads at once.
spec: |
  pipeline: {name: visitors, sql: '${schemas}/visitors.sql'}
  workload: {events: 4000, keys: 5000, span: 10m}
  contract:
    inputs: {clicks: {key: user_id, time: ts}}
  assume: {script-tables: true}
jobs:
  compare/distinct-users: {seeds: [1000003]}

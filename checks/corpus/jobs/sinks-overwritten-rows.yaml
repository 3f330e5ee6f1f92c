# Jobs of OverwrittenRowsIT.
spec: ${sinks}/relay.yaml
set: [workload.events=1000, workload.keys=20, faults.checkpoints=8, pipeline.parallelism=2]
jobs:
  query/keyed-content: {seeds: [1, 2], set: [pipeline.options.sink=keyed, pipeline.options.how=content, 'contract.outputs.relayed={guarantee: at-least-once, fields: {id: ignored, written: ignored}}', 'pipeline.tables.relayed=CREATE TABLE relayed (id text PRIMARY KEY, card text, time bigint, cents bigint, written bigint)']}
  query/keyed-count: {seeds: [1], set: [faults.search=none, pipeline.options.sink=keyed, pipeline.options.how=count, 'contract.outputs.relayed={guarantee: at-least-once, fields: {id: ignored, written: ignored}}', 'pipeline.tables.relayed=CREATE TABLE relayed (id text PRIMARY KEY, card text, time bigint, cents bigint, written bigint)']}
  query/keyed-count.2: {seeds: [1], set: [faults.search=none, 'faults.pinned=[{kind: kill, point: commit-gap, role: source, checkpoint: 3}]', pipeline.options.sink=keyed, pipeline.options.how=count, 'contract.outputs.relayed={guarantee: at-least-once, fields: {id: ignored, written: ignored}}', 'pipeline.tables.relayed=CREATE TABLE relayed (id text PRIMARY KEY, card text, time bigint, cents bigint, written bigint)']}
  query/keyed-card: {seeds: [1], set: [faults.search=none, pipeline.options.sink=keyed, pipeline.options.how=card, 'contract.outputs.relayed={guarantee: at-least-once, fields: {id: ignored, written: ignored}}', 'pipeline.tables.relayed=CREATE TABLE relayed (id text PRIMARY KEY, card text, time bigint, cents bigint, written bigint)']}
  query/keyed-amount: {seeds: [1], set: [pipeline.options.sink=keyed, pipeline.options.how=amount, faults.search=none, 'pipeline.tables.relayed=CREATE TABLE relayed (id text PRIMARY KEY, card text, time bigint, cents bigint, written bigint)', contract.inputs.payments.fields.cents=long 1..3, 'contract.outputs.relayed={guarantee: at-least-once, query: ''SELECT card, cents FROM payments'', fields: {id: ignored, time: ignored, written: ignored}}']}
---
spec: ${sinks}/filtered.yaml
set: [workload.events=1000, workload.keys=20, faults.checkpoints=8, pipeline.parallelism=2]
jobs:
  stages/amount: {seeds: [1], set: [pipeline.options.how=amount, 'contract.outputs.relayed.fields={card: card, cents: cents, id: ignored, time: ignored, written: ignored}', contract.inputs.payments.fields.cents=long 1..3, faults.search=none]}
  stages/content: {seeds: [1, 2], set: [pipeline.options.how=content, 'contract.outputs.relayed.fields={card: card, cents: cents, id: ignored, time: ignored, written: ignored}']}
  stages/content.2: {seeds: [1, 2], set: [pipeline.options.how=content]}
  stages/card: {seeds: [1], set: [pipeline.options.how=card, faults.search=none]}

pipeline:
  name: spend
  engine: flink
  jars: [job.jar, connectors.jar]
  entry-point: com.acme.Job
  options: {variant: right}
workload: {events: 4_000, keys: 40, inputs: {changes: {by-key: true}}}
contract:
  inputs:
    changes:
      key: card
      format: avro
      schema: |
        {"type": "record", "name": "Profile", "fields": [{"name": "card", "type": "string"},
         {"name": "tier", "type": "string"}, {"name": "tags", "type": {"type": "array", "items": "string"}}]}
      fields: {card: string card-#, tier: [GOLD, BASIC]}
  stages:
    all: {from: changes}
  outputs:
    profiles:
      format: avro
      schema: |
        {"type": "record", "name": "Profile", "fields": [{"name": "card", "type": "string"},
         {"name": "tier", "type": "string"}, {"name": "tags", "type": {"type": "array", "items": "string"}}]}
      guarantee: upsert
      key: card
      fields: {card: card, tier: tier, tags: tags}

# One job follows three tables of a bank: two in SQL, and one in DataStream.
pipeline:
  name: flink-changelog
  engine: flink
  jars: [target/flink-changelog.jar, target/kafka-connector.jar, target/kafka-clients.jar]
  entry-point: com.example.bank.BankJob

workload:
  events: 3_000
  keys: 60
  span: 20m
  inputs:
    owners: {share: 10%}
    cards: {share: 40%, partitions: 2}

contract:
  compare: fault-free
  inputs:
    accounts:
      changelog: debezium
      key: account
      fields: {owner: long 1..keys, status: [OPEN, FROZEN], cents: long -5_000..50_000}
    owners:
      changelog: upsert
      key: owner
      key-format: json
      fields: {owner: long 1..keys, country: [DE, FR, US]}
    cards:
      changelog: debezium
      key: card
      fields: {card: string card-#, cap: long 1..5_000, tier: [BASIC, GOLD]}
      versions:                         # ALTER TABLE cards ADD tier text DEFAULT 'BASIC'
        before: {defaults: {tier: BASIC}}
        after: {}
  outputs:
    balances:
      guarantee: upsert
      key: owner
      query: SELECT owner, SUM(cents) AS cents FROM accounts WHERE status = 'OPEN' GROUP BY owner
    holdings:
      guarantee: upsert
      key: account
      query: SELECT account, country, cents FROM accounts a JOIN owners o ON a.owner = o.owner
    card-history:
      query: SELECT card, is_delete AS closed, cap, tier FROM cards_changes

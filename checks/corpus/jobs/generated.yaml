# Jobs that checks/generator wrote, and their mutants. They stay as they are when its grammar changes.
# DATA_STREAM on 2.3: filter > total > flag, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-101
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 2
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk
      steps: |
        filter of=qty,price above=false inclusive=true bound=100
        total unsaved=false
        flag of=events above=true inclusive=true bound=10
      sink: "rows delivery=EXACTLY_ONCE fields=desk,events,qty,price,big key=desk"
  workload:
    events: 600
    keys: 8
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
    compare: fault-free
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        record-key: desk
jobs:
  compare/101: {seeds: [0, 1]}
  compare/101-unsaved-state: {seeds: [0], set: ["pipeline.options.steps=filter of=qty,price above=false inclusive=true bound=100\ntotal unsaved=true\nflag of=events above=true inclusive=true bound=10"]}
---
# DATA_STREAM on 2.3: filter > total > flag, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-101
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 2
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk
      steps: |
        filter of=qty,price above=false inclusive=true bound=100
        total unsaved=false
        flag of=events above=true inclusive=true bound=10
      sink: "rows delivery=EXACTLY_ONCE fields=desk,events,qty,price,big key=desk"
    environment:
      MODEL: |-
        trades fields=desk,id,qty,price
        filter of=qty,price above=false inclusive=true bound=100
        total unsaved=false
        flag of=events above=true inclusive=true bound=10
        rows fields=desk,events,qty,price,big
  workload:
    events: 600
    keys: 8
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
        filter: qty * price <= 100
    model:
      class: com.example.generated.TotalModel
      stage: total
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        record-key: desk
jobs:
  model/101: {seeds: [0, 1]}
  model/101-repeat: {seeds: [0], set: ["pipeline.options.steps=filter of=qty,price above=false inclusive=true bound=100\ntotal unsaved=false\nflag of=events above=true inclusive=true bound=10\nrepeat every=5"]}
---
# SQL on 2.3: round, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-102
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 4
    entry-point: org.example.script.GeneratedSql
    configuration:
      execution.checkpointing.interval: 30 s
      table.local-time-zone: UTC
    options:
      sql: |-
        CREATE TABLE trades (desk BIGINT, id BIGINT, qty BIGINT, price DECIMAL(10, 2)) WITH (
        'topic' = '{prefix}trades', 'properties.bootstrap.servers' = '{brokers}',
        'connector' = 'kafka', 'format' = 'json', 'properties.isolation.level' = 'read_committed',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = '{end}');
        CREATE TABLE results (desk BIGINT, id BIGINT, qty BIGINT, price DECIMAL(10, 2), worth DECIMAL(18, 0)) WITH (
        'topic' = '{prefix}rows', 'properties.bootstrap.servers' = '{brokers}',
        'connector' = 'kafka', 'value.format' = 'json', 'sink.delivery-guarantee' = 'exactly-once',
        'sink.transactional-id-prefix' = '{prefix}rows', 'properties.transaction.timeout.ms' = '900000');
        CREATE TEMPORARY VIEW s0 AS SELECT desk, id, qty, price FROM trades;
        CREATE TEMPORARY VIEW s1 AS SELECT *, ROUND(qty * price, 0) AS worth FROM s0;
        INSERT INTO results SELECT desk, id, qty, price, worth FROM s1
  workload:
    events: 600
    keys: 20
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
    compare: fault-free
    outputs:
      rows:
        guarantee: exactly-once
        format: json
jobs:
  compare/102: {seeds: [0, 1]}
  compare/102-weak-sink: {seeds: [0], set: ["pipeline.options.sql=CREATE TABLE trades (desk BIGINT, id BIGINT, qty BIGINT, price DECIMAL(10, 2)) WITH (\n'topic' = '{prefix}trades', 'properties.bootstrap.servers' = '{brokers}',\n'connector' = 'kafka', 'format' = 'json', 'properties.isolation.level' = 'read_committed',\n'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = '{end}');\nCREATE TABLE results (desk BIGINT, id BIGINT, qty BIGINT, price DECIMAL(10, 2), worth DECIMAL(18, 0)) WITH (\n'topic' = '{prefix}rows', 'properties.bootstrap.servers' = '{brokers}',\n'connector' = 'kafka', 'value.format' = 'json', 'sink.delivery-guarantee' = 'at-least-once',\n'sink.transactional-id-prefix' = '{prefix}rows', 'properties.transaction.timeout.ms' = '900000');\nCREATE TEMPORARY VIEW s0 AS SELECT desk, id, qty, price FROM trades;\nCREATE TEMPORARY VIEW s1 AS SELECT *, ROUND(qty * price, 0) AS worth FROM s0;\nINSERT INTO results SELECT desk, id, qty, price, worth FROM s1"]}
---
# SQL on 2.3: round, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-102
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 4
    entry-point: org.example.script.GeneratedSql
    configuration:
      execution.checkpointing.interval: 30 s
      table.local-time-zone: UTC
    options:
      sql: |-
        CREATE TABLE trades (desk BIGINT, id BIGINT, qty BIGINT, price DECIMAL(10, 2)) WITH (
        'topic' = '{prefix}trades', 'properties.bootstrap.servers' = '{brokers}',
        'connector' = 'kafka', 'format' = 'json', 'properties.isolation.level' = 'read_committed',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = '{end}');
        CREATE TABLE results (desk BIGINT, id BIGINT, qty BIGINT, price DECIMAL(10, 2), worth DECIMAL(18, 0)) WITH (
        'topic' = '{prefix}rows', 'properties.bootstrap.servers' = '{brokers}',
        'connector' = 'kafka', 'value.format' = 'json', 'sink.delivery-guarantee' = 'exactly-once',
        'sink.transactional-id-prefix' = '{prefix}rows', 'properties.transaction.timeout.ms' = '900000');
        CREATE TEMPORARY VIEW s0 AS SELECT desk, id, qty, price FROM trades;
        CREATE TEMPORARY VIEW s1 AS SELECT *, ROUND(qty * price, 0) AS worth FROM s0;
        INSERT INTO results SELECT desk, id, qty, price, worth FROM s1
  workload:
    events: 600
    keys: 20
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
    compare: fault-free
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        query: |-
          WITH s0 AS (SELECT desk, id, qty, price FROM trades),
          s1 AS (SELECT *, ROUND(qty * price, 0) AS worth FROM s0)
          SELECT desk, id, qty, price, worth FROM s1
jobs:
  query/102: {seeds: [0, 1]}
  query/102-swap: {seeds: [0], set: ["pipeline.options.sql=CREATE TABLE trades (desk BIGINT, id BIGINT, qty BIGINT, price DECIMAL(10, 2)) WITH (\n'topic' = '{prefix}trades', 'properties.bootstrap.servers' = '{brokers}',\n'connector' = 'kafka', 'format' = 'json', 'properties.isolation.level' = 'read_committed',\n'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = '{end}');\nCREATE TABLE results (desk BIGINT, id BIGINT, qty BIGINT, price DECIMAL(10, 2), worth DECIMAL(18, 0)) WITH (\n'topic' = '{prefix}rows', 'properties.bootstrap.servers' = '{brokers}',\n'connector' = 'kafka', 'value.format' = 'json', 'sink.delivery-guarantee' = 'exactly-once',\n'sink.transactional-id-prefix' = '{prefix}rows', 'properties.transaction.timeout.ms' = '900000');\nCREATE TEMPORARY VIEW s0 AS SELECT desk, id, qty, price FROM trades;\nCREATE TEMPORARY VIEW s1 AS SELECT *, ROUND(qty * price, 0) AS worth FROM s0;\nCREATE TEMPORARY VIEW s2 AS SELECT desk, IF(MOD(qty, 5) = 0, qty, id) AS id, IF(MOD(qty, 5) = 0, id, qty) AS qty, price, worth FROM s1;\nINSERT INTO results SELECT desk, id, qty, price, worth FROM s2"]}
---
# DATA_STREAM on 1.20: filter > total, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-103
    engine: flink
    flink-version: "1.20"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-1.20/*.jar
    parallelism: 3
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk
      steps: |
        filter of=qty above=true inclusive=true bound=19
        total unsaved=false
      sink: "rows delivery=EXACTLY_ONCE fields=desk,events,qty,price key=desk"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
    compare: fault-free
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        record-key: desk
jobs:
  compare/103: {seeds: [0, 1]}
  compare/103-unsaved-state: {seeds: [0], set: ["pipeline.options.steps=filter of=qty above=true inclusive=true bound=19\ntotal unsaved=true"]}
---
# DATA_STREAM on 1.20: filter > total, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-103
    engine: flink
    flink-version: "1.20"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-1.20/*.jar
    parallelism: 3
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk
      steps: |
        filter of=qty above=true inclusive=true bound=19
        total unsaved=false
      sink: "rows delivery=EXACTLY_ONCE fields=desk,events,qty,price key=desk"
    environment:
      MODEL: |-
        trades fields=desk,id,qty,price
        filter of=qty above=true inclusive=true bound=19
        total unsaved=false
        rows fields=desk,events,qty,price
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
        filter: qty >= 19
    model:
      class: com.example.generated.TotalModel
      stage: total
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        record-key: desk
jobs:
  model/103: {seeds: [0, 1]}
  model/103-filter-bound: {seeds: [0], set: ["pipeline.options.steps=filter of=qty above=true inclusive=false bound=19\ntotal unsaved=false"]}
---
# DATA_STREAM on 2.3: total, UPSERT.
spec: |
  pipeline:
    name: generated-104
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 4
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=account disorder=5000 idleness=300000
      steps: |
        total unsaved=false
      sink: "rows delivery=EXACTLY_ONCE fields=account,events,qty,price key=account"
  workload:
    events: 600
    keys: 20
    span: 60m
  contract:
    inputs:
      trades:
        key: account
        fields:
          account: string
          id: id
          qty: long 1..1_000_000
          price: decimal 0.00000001..9.99999999
        watermarks:
          disorder: 5000ms
          idleness: 5m
        time: ts
    compare: fault-free
    outputs:
      rows:
        guarantee: upsert
        format: json
        record-key: account
        key:
        - account
jobs:
  compare/104: {seeds: [0, 1]}
  compare/104-unsaved-state: {seeds: [0], set: [pipeline.options.steps=total unsaved=true]}
---
# DATA_STREAM on 2.3: total, UPSERT.
spec: |
  pipeline:
    name: generated-104
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 4
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=account disorder=5000 idleness=300000
      steps: |
        total unsaved=false
      sink: "rows delivery=EXACTLY_ONCE fields=account,events,qty,price key=account"
    environment:
      MODEL: |-
        trades fields=account,id,ts,qty,price
        total unsaved=false
        rows fields=account,events,qty,price
  workload:
    events: 600
    keys: 20
    span: 60m
  contract:
    inputs:
      trades:
        key: account
        fields:
          account: string
          id: id
          qty: long 1..1_000_000
          price: decimal 0.00000001..9.99999999
        watermarks:
          disorder: 5000ms
          idleness: 5m
        time: ts
    model:
      class: com.example.generated.TotalModel
      stage: total
    outputs:
      rows:
        guarantee: upsert
        format: json
        record-key: account
        key:
        - account
jobs:
  model/104: {seeds: [0, 1]}
---
# DATA_STREAM on 2.3: total, UPSERT.
spec: |
  pipeline:
    name: generated-104
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 4
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=account disorder=5000 idleness=300000
      steps: |
        total unsaved=false
      sink: "rows delivery=EXACTLY_ONCE fields=account,events,qty,price key=account"
  workload:
    events: 600
    keys: 20
    span: 60m
  contract:
    inputs:
      trades:
        key: account
        fields:
          account: string
          id: id
          qty: long 1..1_000_000
          price: decimal 0.00000001..9.99999999
        watermarks:
          disorder: 5000ms
          idleness: 5m
        time: ts
    compare: fault-free
    outputs:
      rows:
        guarantee: upsert
        format: json
        record-key: account
        query: |-
          WITH s0 AS (SELECT account, id, UNIX_MILLIS(ts) AS ts, ts AS t, qty, price FROM trades),
          s1 AS (SELECT account, COUNT(*) AS events, SUM(qty) AS qty, MAX(price) AS price FROM s0 GROUP BY account)
          SELECT account, events, qty, price FROM s1
        key:
        - account
jobs:
  query/104: {seeds: [0, 1]}
  query/104-change: {seeds: [0], set: ["pipeline.options.steps=total unsaved=false\nchange every=5"]}
---
# DATA_STREAM on 2.3: total, UPSERT.
spec: |
  pipeline:
    name: generated-104
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 4
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=account disorder=5000 idleness=300000
      steps: |
        total unsaved=false
      sink: "rows delivery=EXACTLY_ONCE fields=account,events,qty,price key=account"
    environment:
      MODEL: |-
        trades fields=account,id,ts,qty,price
        total unsaved=false
        total fields=account,events,qty,price
  workload:
    events: 600
    keys: 20
    span: 60m
  contract:
    inputs:
      trades:
        key: account
        fields:
          account: string
          id: id
          qty: long 1..1_000_000
          price: decimal 0.00000001..9.99999999
        watermarks:
          disorder: 5000ms
          idleness: 5m
        time: ts
    stages:
      total:
        key: account
        model:
          class: com.example.generated.TotalModel
          emits:
            account: string
            events: long
            qty: long
            price: decimal 0.00000001..9.99999999
    outputs:
      rows:
        guarantee: upsert
        format: json
        record-key: account
        fields:
          account: account
          events: events
          qty: qty
          price: price
        key:
        - account
jobs:
  stages/104: {seeds: [0, 1]}
  stages/104-unsaved-state: {seeds: [0], set: [pipeline.options.steps=total unsaved=true]}
---
# DATA_STREAM on 2.3: filter > dedup, AT_LEAST_ONCE.
spec: |
  pipeline:
    name: generated-105
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 3
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk
      steps: |
        filter of=price above=false inclusive=true bound=5.48
        dedup last-only=false
      sink: "rows delivery=AT_LEAST_ONCE fields=desk,id,qty,price"
  workload:
    events: 600
    keys: 4
    span: 60m
    inputs:
      trades:
        resent: 2%
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
    compare: fault-free
    outputs:
      rows:
        guarantee: at-least-once
        format: json
jobs:
  compare/105: {seeds: [0, 1]}
---
# DATA_STREAM on 2.3: filter > dedup, AT_LEAST_ONCE.
spec: |
  pipeline:
    name: generated-105
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 3
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk
      steps: |
        filter of=price above=false inclusive=true bound=5.48
        dedup last-only=false
      sink: "rows delivery=AT_LEAST_ONCE fields=desk,id,qty,price"
  workload:
    events: 600
    keys: 4
    span: 60m
    inputs:
      trades:
        resent: 2%
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
    compare: fault-free
    outputs:
      rows:
        guarantee: at-least-once
        format: json
        query: |-
          WITH s0 AS (SELECT desk, id, qty, price FROM trades),
          s1 AS (SELECT * FROM s0 WHERE price <= 5.48),
          s2 AS (SELECT DISTINCT * FROM s1)
          SELECT desk, id, qty, price FROM s2
jobs:
  query/105: {seeds: [0, 1]}
  query/105-swap: {seeds: [0], set: ["pipeline.options.steps=filter of=price above=false inclusive=true bound=5.48\ndedup last-only=false\nswap every=5 with=id"]}
---
# DATA_STREAM on 2.3: filter > dedup, AT_LEAST_ONCE.
spec: |
  pipeline:
    name: generated-105
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 3
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk
      steps: |
        filter of=price above=false inclusive=true bound=5.48
        dedup last-only=false
      sink: "rows delivery=AT_LEAST_ONCE fields=desk,id,qty,price"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
    stages:
      filter:
        filter: price <= 5.48
      dedup:
        deduplicate-by: id
    outputs:
      rows:
        guarantee: at-least-once
        format: json
jobs:
  stages/105: {seeds: [0, 1]}
  stages/105-drop: {seeds: [0], set: ["pipeline.options.steps=filter of=price above=false inclusive=true bound=5.48\ndedup last-only=false\ndrop every=5"]}
---
# DATA_STREAM on 2.3: filter > dedup > window, UPSERT.
spec: |
  pipeline:
    name: generated-106
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 3
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=2000 idleness=300000
      steps: |
        filter of=price above=false inclusive=true bound=3.80
        dedup last-only=false
        window kind=TUMBLING size=60000 slide=60000 lateness=30000 buffered=true
      sink: "rows delivery=EXACTLY_ONCE fields=desk,opens,closes,events,qty,price key=desk,opens"
  workload:
    events: 600
    keys: 4
    span: 60m
    inputs:
      trades:
        resent: 2%
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 2000ms
          idleness: 5m
        time: ts
    compare: fault-free
    outputs:
      rows:
        guarantee: upsert
        format: json
        key:
        - desk
        - opens
jobs:
  compare/106: {seeds: [0, 1]}
---
# DATA_STREAM on 2.3: filter > dedup > window, UPSERT.
spec: |
  pipeline:
    name: generated-106
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 3
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=2000 idleness=300000
      steps: |
        filter of=price above=false inclusive=true bound=3.80
        dedup last-only=false
        window kind=TUMBLING size=60000 slide=60000 lateness=30000 buffered=true
      sink: "rows delivery=EXACTLY_ONCE fields=desk,opens,closes,events,qty,price key=desk,opens"
  workload:
    events: 600
    keys: 4
    span: 60m
    inputs:
      trades:
        resent: 2%
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 2000ms
          idleness: 5m
        time: ts
    compare: fault-free
    outputs:
      rows:
        guarantee: upsert
        format: json
        query: |-
          WITH s0 AS (SELECT desk, id, UNIX_MILLIS(ts) AS ts, ts AS t, qty, price FROM trades),
          s1 AS (SELECT * FROM s0 WHERE price <= 3.80),
          s2 AS (SELECT DISTINCT * FROM s1),
          s3 AS (SELECT desk, UNIX_MILLIS(window_start) AS opens, UNIX_MILLIS(window_end) AS closes, COUNT(*) AS events, SUM(qty) AS qty, MAX(price) AS price, window_start AS t FROM TABLE(TUMBLE(TABLE s2, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY desk, window_start, window_end)
          SELECT desk, opens, closes, events, qty, price FROM s3
        key:
        - desk
        - opens
jobs:
  query/106: {seeds: [0, 1]}
  query/106-swap: {seeds: [1], set: ["pipeline.options.steps=filter of=price above=false inclusive=true bound=3.80\ndedup last-only=false\nwindow kind=TUMBLING size=60000 slide=60000 lateness=30000 buffered=true\nswap every=5 with=events"]}
---
# DATA_STREAM on 2.3: filter > dedup > window, UPSERT.
spec: |
  pipeline:
    name: generated-106
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 3
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=2000 idleness=300000
      steps: |
        filter of=price above=false inclusive=true bound=3.80
        dedup last-only=false
        window kind=TUMBLING size=60000 slide=60000 lateness=30000 buffered=true
      sink: "rows delivery=EXACTLY_ONCE fields=desk,opens,closes,events,qty,price key=desk,opens"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 2000ms
          idleness: 5m
        time: ts
    stages:
      filter:
        filter: price <= 3.80
      dedup:
        deduplicate-by: id
      window:
        key: desk
        window:
          tumbling: 1m
          lateness: 30000ms
          late: dropped
        fields:
          opens: window.start
          closes: window.end
          events: count()
          qty: sum(qty)
          price: max(price)
    outputs:
      rows:
        guarantee: upsert
        format: json
        key:
        - desk
        - opens
jobs:
  stages/106: {seeds: [0, 1]}
  stages/106-delay: {seeds: [0], set: ["pipeline.options.steps=filter of=price above=false inclusive=true bound=3.80\ndedup last-only=false\nwindow kind=TUMBLING size=60000 slide=60000 lateness=30000 buffered=true\ndelay by=259200000"]}
---
# DATA_STREAM on 2.3: filter > dedup > window, UPSERT.
spec: |
  pipeline:
    name: generated-106
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 3
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=2000 idleness=300000
      steps: |
        filter of=price above=false inclusive=true bound=3.80
        dedup last-only=false
        window kind=TUMBLING size=60000 slide=60000 lateness=30000 buffered=true
      sink: "rows delivery=EXACTLY_ONCE fields=desk,opens,closes,events,qty,price key=desk,opens"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 2000ms
          idleness: 5m
        time: ts
        filter: price <= 3.80
        deduplicate-by: id
    window:
      tumbling: 1m
      lateness: 30000ms
      late: dropped
    outputs:
      rows:
        guarantee: upsert
        format: json
        fields:
          desk: key
          opens: window.start
          closes: window.end
          events: count()
          qty: sum(qty)
          price: max(price)
jobs:
  window/106: {seeds: [0, 1]}
---
# DATA_STREAM on 1.20: filter > total, UPSERT.
spec: |
  pipeline:
    name: generated-107
    engine: flink
    flink-version: "1.20"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-1.20/*.jar
    parallelism: 4
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=account
      steps: |
        filter of=qty above=true inclusive=false bound=23
        total unsaved=false
      sink: "rows delivery=EXACTLY_ONCE fields=account,events,qty,price key=account"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: account
        fields:
          account: string
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
    compare: fault-free
    outputs:
      rows:
        guarantee: upsert
        format: json
        record-key: account
        key:
        - account
jobs:
  compare/107: {seeds: [0, 1]}
  compare/107-unsaved-state: {seeds: [0], set: ["pipeline.options.steps=filter of=qty above=true inclusive=false bound=23\ntotal unsaved=true"]}
---
# DATA_STREAM on 1.20: filter > total, UPSERT.
spec: |
  pipeline:
    name: generated-107
    engine: flink
    flink-version: "1.20"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-1.20/*.jar
    parallelism: 4
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=account
      steps: |
        filter of=qty above=true inclusive=false bound=23
        total unsaved=false
      sink: "rows delivery=EXACTLY_ONCE fields=account,events,qty,price key=account"
    environment:
      MODEL: |-
        trades fields=account,id,qty,price
        filter of=qty above=true inclusive=false bound=23
        total unsaved=false
        rows fields=account,events,qty,price
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: account
        fields:
          account: string
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
        filter: qty > 23
    model:
      class: com.example.generated.TotalModel
      stage: total
    outputs:
      rows:
        guarantee: upsert
        format: json
        record-key: account
        key:
        - account
jobs:
  model/107: {seeds: [0, 1]}
---
# DATA_STREAM on 1.20: filter > total, UPSERT.
spec: |
  pipeline:
    name: generated-107
    engine: flink
    flink-version: "1.20"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-1.20/*.jar
    parallelism: 4
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=account
      steps: |
        filter of=qty above=true inclusive=false bound=23
        total unsaved=false
      sink: "rows delivery=EXACTLY_ONCE fields=account,events,qty,price key=account"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: account
        fields:
          account: string
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks: 0
    compare: fault-free
    outputs:
      rows:
        guarantee: upsert
        format: json
        record-key: account
        query: |-
          WITH s0 AS (SELECT account, id, qty, price FROM trades),
          s1 AS (SELECT * FROM s0 WHERE qty > 23),
          s2 AS (SELECT account, COUNT(*) AS events, SUM(qty) AS qty, MAX(price) AS price FROM s1 GROUP BY account)
          SELECT account, events, qty, price FROM s2
        key:
        - account
jobs:
  query/107: {seeds: [0, 1]}
  query/107-drop: {seeds: [0], set: ["pipeline.options.steps=filter of=qty above=true inclusive=false bound=23\ntotal unsaved=false\ndrop every=5"]}
---
# DATA_STREAM on 2.3: filter > pair > round, AT_LEAST_ONCE.
spec: |
  pipeline:
    name: generated-108
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    - ${generated}/avro/*.jar
    parallelism: 2
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=15000 idleness=300000
      steps: |
        filter of=qty,price above=true inclusive=true bound=60
        pair from=-60000 to=30000
        round of=rate,price mode=HALF_EVEN digits=1
      sink: "rows delivery=AT_LEAST_ONCE fields=desk,id,ts,qty,price,quote,rate,worth"
      rows-schema: "{\"type\":\"record\",\"name\":\"rows\",\"fields\":[{\"name\":\"desk\",\"type\":\"long\"},{\"name\":\"id\",\"type\":\"long\"},{\"name\":\"ts\",\"type\":\"long\"},{\"name\":\"qty\",\"type\":\"long\"},{\"name\":\"price\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":10,\"scale\":2}},{\"name\":\"quote\",\"type\":\"long\"},{\"name\":\"rate\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":6,\"scale\":4}},{\"name\":\"worth\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":18,\"scale\":1}}]}"
  workload:
    events: 600
    keys: 8
    span: 60m
    inputs:
      quotes:
        share: 20%
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 15000ms
          idleness: 5m
        time: ts
      quotes:
        key: desk
        fields:
          quote: id
          rate: decimal 0.0001..9.9999
        watermarks:
          disorder: 15000ms
          idleness: 5m
        time: ts
    compare: fault-free
    outputs:
      rows:
        guarantee: at-least-once
        format: avro
        schema: "{\"type\":\"record\",\"name\":\"rows\",\"fields\":[{\"name\":\"desk\",\"type\":\"long\"},{\"name\":\"id\",\"type\":\"long\"},{\"name\":\"ts\",\"type\":\"long\"},{\"name\":\"qty\",\"type\":\"long\"},{\"name\":\"price\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":10,\"scale\":2}},{\"name\":\"quote\",\"type\":\"long\"},{\"name\":\"rate\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":6,\"scale\":4}},{\"name\":\"worth\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":18,\"scale\":1}}]}"
  assume:
    no-too-late-after-restore: true
jobs:
  compare/108: {seeds: [0, 1]}
---
# DATA_STREAM on 2.3: filter > pair > round, AT_LEAST_ONCE.
spec: |
  pipeline:
    name: generated-108
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    - ${generated}/avro/*.jar
    parallelism: 2
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=15000 idleness=300000
      steps: |
        filter of=qty,price above=true inclusive=true bound=60
        pair from=-60000 to=30000
        round of=rate,price mode=HALF_EVEN digits=1
      sink: "rows delivery=AT_LEAST_ONCE fields=desk,id,ts,qty,price,quote,rate,worth"
      rows-schema: "{\"type\":\"record\",\"name\":\"rows\",\"fields\":[{\"name\":\"desk\",\"type\":\"long\"},{\"name\":\"id\",\"type\":\"long\"},{\"name\":\"ts\",\"type\":\"long\"},{\"name\":\"qty\",\"type\":\"long\"},{\"name\":\"price\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":10,\"scale\":2}},{\"name\":\"quote\",\"type\":\"long\"},{\"name\":\"rate\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":6,\"scale\":4}},{\"name\":\"worth\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":18,\"scale\":1}}]}"
  workload:
    events: 600
    keys: 8
    span: 60m
    inputs:
      quotes:
        share: 20%
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 15000ms
          idleness: 5m
        time: ts
      quotes:
        key: desk
        fields:
          quote: id
          rate: decimal 0.0001..9.9999
        watermarks:
          disorder: 15000ms
          idleness: 5m
        time: ts
    stages:
      filter:
        filter: qty * price >= 60
      pair:
        key: desk
        join:
          with: quotes
          kind: interval
          from: -1m
          to: 30000ms
          drop-unmatched: true
        fields:
          quote: partner.quote
          rate: partner.rate
      round:
        fields:
          worth: "round_even(rate * price, 1)"
    outputs:
      rows:
        guarantee: at-least-once
        format: avro
        schema: "{\"type\":\"record\",\"name\":\"rows\",\"fields\":[{\"name\":\"desk\",\"type\":\"long\"},{\"name\":\"id\",\"type\":\"long\"},{\"name\":\"ts\",\"type\":\"long\"},{\"name\":\"qty\",\"type\":\"long\"},{\"name\":\"price\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":10,\"scale\":2}},{\"name\":\"quote\",\"type\":\"long\"},{\"name\":\"rate\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":6,\"scale\":4}},{\"name\":\"worth\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":18,\"scale\":1}}]}"
        fields:
          desk: desk
          id: id
          ts: ts
          qty: qty
          price: price
          quote: quote
          rate: rate
          worth: worth
  assume:
    no-too-late-after-restore: true
jobs:
  stages/108: {seeds: [0, 1]}
---
# DATA_STREAM on 2.3: window, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-109
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    - ${generated}/avro/*.jar
    parallelism: 1
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=5000 idleness=300000
      steps: |
        window kind=SESSION size=120000 slide=120000 lateness=30000 buffered=true
      sink: "rows delivery=EXACTLY_ONCE fields=desk,opens,closes,events,qty,price key=desk"
      trades-schema: "{\"type\":\"record\",\"name\":\"trades\",\"fields\":[{\"name\":\"desk\",\"type\":\"long\"},{\"name\":\"id\",\"type\":\"long\"},{\"name\":\"ts\",\"type\":\"long\"},{\"name\":\"qty\",\"type\":\"long\"},{\"name\":\"price\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":10,\"scale\":2}}]}"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 5000ms
          idleness: 5m
        time: ts
        format: avro
        schema: "{\"type\":\"record\",\"name\":\"trades\",\"fields\":[{\"name\":\"desk\",\"type\":\"long\"},{\"name\":\"id\",\"type\":\"long\"},{\"name\":\"ts\",\"type\":\"long\"},{\"name\":\"qty\",\"type\":\"long\"},{\"name\":\"price\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":10,\"scale\":2}}]}"
    compare: fault-free
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        record-key: desk
jobs:
  compare/109: {seeds: [0, 1]}
---
# DATA_STREAM on 2.3: window, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-109
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    - ${generated}/avro/*.jar
    parallelism: 1
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=5000 idleness=300000
      steps: |
        window kind=SESSION size=120000 slide=120000 lateness=30000 buffered=true
      sink: "rows delivery=EXACTLY_ONCE fields=desk,opens,closes,events,qty,price key=desk"
      trades-schema: "{\"type\":\"record\",\"name\":\"trades\",\"fields\":[{\"name\":\"desk\",\"type\":\"long\"},{\"name\":\"id\",\"type\":\"long\"},{\"name\":\"ts\",\"type\":\"long\"},{\"name\":\"qty\",\"type\":\"long\"},{\"name\":\"price\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":10,\"scale\":2}}]}"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 5000ms
          idleness: 5m
        time: ts
        format: avro
        schema: "{\"type\":\"record\",\"name\":\"trades\",\"fields\":[{\"name\":\"desk\",\"type\":\"long\"},{\"name\":\"id\",\"type\":\"long\"},{\"name\":\"ts\",\"type\":\"long\"},{\"name\":\"qty\",\"type\":\"long\"},{\"name\":\"price\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":10,\"scale\":2}}]}"
    stages:
      window:
        key: desk
        window:
          session: 2m
          lateness: 30000ms
          late: dropped
        fields:
          opens: window.start
          closes: window.end
          events: count()
          qty: sum(qty)
          price: max(price)
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        record-key: desk
        fields:
          desk: desk
          opens: opens
          closes: closes
          events: events
          qty: qty
          price: price
jobs:
  stages/109: {seeds: [0, 1]}
  stages/109-repeat: {seeds: [0], set: ["pipeline.options.steps=window kind=SESSION size=120000 slide=120000 lateness=30000 buffered=true\nrepeat every=5"]}
---
# DATA_STREAM on 2.3: window, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-109
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    - ${generated}/avro/*.jar
    parallelism: 1
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=5000 idleness=300000
      steps: |
        window kind=SESSION size=120000 slide=120000 lateness=30000 buffered=true
      sink: "rows delivery=EXACTLY_ONCE fields=desk,opens,closes,events,qty,price key=desk"
      trades-schema: "{\"type\":\"record\",\"name\":\"trades\",\"fields\":[{\"name\":\"desk\",\"type\":\"long\"},{\"name\":\"id\",\"type\":\"long\"},{\"name\":\"ts\",\"type\":\"long\"},{\"name\":\"qty\",\"type\":\"long\"},{\"name\":\"price\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":10,\"scale\":2}}]}"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 5000ms
          idleness: 5m
        time: ts
        format: avro
        schema: "{\"type\":\"record\",\"name\":\"trades\",\"fields\":[{\"name\":\"desk\",\"type\":\"long\"},{\"name\":\"id\",\"type\":\"long\"},{\"name\":\"ts\",\"type\":\"long\"},{\"name\":\"qty\",\"type\":\"long\"},{\"name\":\"price\",\"type\":{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":10,\"scale\":2}}]}"
    window:
      session: 2m
      lateness: 30000ms
      late: dropped
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        record-key: key
        fields:
          desk: key
          opens: window.start
          closes: window.end
          events: count()
          qty: sum(qty)
          price: max(price)
jobs:
  window/109: {seeds: [0, 1]}
  window/109-swap: {seeds: [0], set: ["pipeline.options.steps=window kind=SESSION size=120000 slide=120000 lateness=30000 buffered=true\nswap every=5 with=events"]}
---
# DATA_STREAM on 2.3: window, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-110
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 4
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=5000 idleness=300000
      steps: |
        window kind=SESSION size=60000 slide=60000 lateness=30000 buffered=false late=desk,id,ts,qty,price
      sink: "rows delivery=EXACTLY_ONCE fields=desk,opens,closes,events,qty,price key=desk"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 5000ms
          idleness: 5m
        time: ts
    compare: fault-free
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        record-key: desk
      late:
        holds: unchecked
jobs:
  compare/110: {seeds: [0, 1]}
  compare/110-weak-sink: {seeds: [0], set: ['pipeline.options.sink=rows delivery=AT_LEAST_ONCE fields=desk,opens,closes,events,qty,price key=desk']}
---
# DATA_STREAM on 2.3: window, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-110
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 4
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=5000 idleness=300000
      steps: |
        window kind=SESSION size=60000 slide=60000 lateness=30000 buffered=false late=desk,id,ts,qty,price
      sink: "rows delivery=EXACTLY_ONCE fields=desk,opens,closes,events,qty,price key=desk"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 5000ms
          idleness: 5m
        time: ts
    stages:
      window:
        key: desk
        window:
          session: 1m
          lateness: 30000ms
        fields:
          opens: window.start
          closes: window.end
          events: count()
          qty: sum(qty)
          price: max(price)
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        record-key: desk
        fields:
          desk: desk
          opens: opens
          closes: closes
          events: events
          qty: qty
          price: price
      late:
        from: window.late
        format: json
        fields:
          desk: desk
          id: id
          ts: ts
          qty: qty
          price: price
jobs:
  stages/110: {seeds: [0, 1]}
  stages/110-drop: {seeds: [0], set: ["pipeline.options.steps=window kind=SESSION size=60000 slide=60000 lateness=30000 buffered=false late=desk,id,ts,qty,price\ndrop every=5"]}
---
# DATA_STREAM on 2.3: window, EXACTLY_ONCE.
spec: |
  pipeline:
    name: generated-110
    engine: flink
    flink-version: "2.3"
    jars:
    - ${generated}/job/*.jar
    - ${generated}/kafka-2.3/*.jar
    parallelism: 4
    entry-point: com.example.generated.GeneratedJob
    options:
      source: topics key=desk disorder=5000 idleness=300000
      steps: |
        window kind=SESSION size=60000 slide=60000 lateness=30000 buffered=false late=desk,id,ts,qty,price
      sink: "rows delivery=EXACTLY_ONCE fields=desk,opens,closes,events,qty,price key=desk"
  workload:
    events: 600
    keys: 4
    span: 60m
  contract:
    inputs:
      trades:
        key: desk
        fields:
          desk: long -5_000_000_000..5_000_000_000
          id: id
          qty: long -20..50
          price: decimal 0.01..9.99
        watermarks:
          disorder: 5000ms
          idleness: 5m
        time: ts
    window:
      session: 1m
      lateness: 30000ms
      late: late
    outputs:
      rows:
        guarantee: exactly-once
        format: json
        record-key: key
        fields:
          desk: key
          opens: window.start
          closes: window.end
          events: count()
          qty: sum(qty)
          price: max(price)
      late:
        format: json
        fields:
          desk: desk
          id: id
          ts: ts
          qty: qty
          price: price
jobs:
  window/110: {seeds: [0, 1]}
  window/110-lateness: {seeds: [0], set: ['pipeline.options.steps=window kind=SESSION size=60000 slide=60000 lateness=15000 buffered=false late=desk,id,ts,qty,price']}

# Jobs of CopiedFieldsIT.
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: avro, schema: 'eyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkV2ZW50IiwgImZpZWxkcyI6IFt7Im5hbWUiOiAiY2FyZCIsICJ0eXBlIjogInN0cmluZyJ9LCB7Im5hbWUiOiAidHMiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX0sIHsibmFtZSI6ICJhTGlzdCIsICJ0eXBlIjogeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pY3JvcyJ9fX0sIHsibmFtZSI6ICJiTGlzdCIsICJ0eXBlIjogeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pY3JvcyJ9fX0sIHsibmFtZSI6ICJjTGlzdCIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pY3JvcyJ9fV19XX0=', mistake: 'multiply aList'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    compare: fault-free
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/coarse-2.avsc'}
    outputs:
      copies: {query: 'SELECT * FROM events', format: avro, schema: '${schemas}/event-1.avsc'}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  query/avro: {seeds: [0]}
  query/avro.2: {seeds: [0], set: [pipeline.options.mistake=cut bList, 'contract.inputs.events.schema=${schemas}/event-1.avsc', 'contract.outputs.copies.fields={aList: ignored}']}
---
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: avro, schema: 'eyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkV2ZW50IiwgImZpZWxkcyI6IFt7Im5hbWUiOiAiY2FyZCIsICJ0eXBlIjogInN0cmluZyJ9LCB7Im5hbWUiOiAidHMiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX0sIHsibmFtZSI6ICJhQm9vbGVhbiIsICJ0eXBlIjogImJvb2xlYW4ifSwgeyJuYW1lIjogImJCb29sZWFuIiwgInR5cGUiOiAiYm9vbGVhbiJ9LCB7Im5hbWUiOiAiY0Jvb2xlYW4iLCAidHlwZSI6IFsibnVsbCIsICJib29sZWFuIl19LCB7Im5hbWUiOiAiYURhdGUiLCAidHlwZSI6IHsidHlwZSI6ICJpbnQiLCAibG9naWNhbFR5cGUiOiAiZGF0ZSJ9fSwgeyJuYW1lIjogImJEYXRlIiwgInR5cGUiOiB7InR5cGUiOiAiaW50IiwgImxvZ2ljYWxUeXBlIjogImRhdGUifX0sIHsibmFtZSI6ICJjRGF0ZSIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogImludCIsICJsb2dpY2FsVHlwZSI6ICJkYXRlIn1dfSwgeyJuYW1lIjogImFEZWNpbWFsIiwgInR5cGUiOiB7InR5cGUiOiAiYnl0ZXMiLCAibG9naWNhbFR5cGUiOiAiZGVjaW1hbCIsICJwcmVjaXNpb24iOiAzOCwgInNjYWxlIjogMTh9fSwgeyJuYW1lIjogImJEZWNpbWFsIiwgInR5cGUiOiB7InR5cGUiOiAiYnl0ZXMiLCAibG9naWNhbFR5cGUiOiAiZGVjaW1hbCIsICJwcmVjaXNpb24iOiAzOCwgInNjYWxlIjogMTh9fSwgeyJuYW1lIjogImNEZWNpbWFsIiwgInR5cGUiOiBbIm51bGwiLCB7InR5cGUiOiAiYnl0ZXMiLCAibG9naWNhbFR5cGUiOiAiZGVjaW1hbCIsICJwcmVjaXNpb24iOiAzOCwgInNjYWxlIjogMTh9XX0sIHsibmFtZSI6ICJhRG91YmxlIiwgInR5cGUiOiAiZG91YmxlIn0sIHsibmFtZSI6ICJiRG91YmxlIiwgInR5cGUiOiAiZG91YmxlIn0sIHsibmFtZSI6ICJjRG91YmxlIiwgInR5cGUiOiBbIm51bGwiLCAiZG91YmxlIl19LCB7Im5hbWUiOiAiYUVudW0iLCAidHlwZSI6IHsidHlwZSI6ICJlbnVtIiwgIm5hbWUiOiAiS2luZCIsICJzeW1ib2xzIjogWyJTQUxFIiwgIlJFRlVORCJdfX0sIHsibmFtZSI6ICJiRW51bSIsICJ0eXBlIjogIktpbmQifSwgeyJuYW1lIjogImNFbnVtIiwgInR5cGUiOiBbIm51bGwiLCAiS2luZCJdfSwgeyJuYW1lIjogImFGbG9hdCIsICJ0eXBlIjogImZsb2F0In0sIHsibmFtZSI6ICJiRmxvYXQiLCAidHlwZSI6ICJmbG9hdCJ9LCB7Im5hbWUiOiAiY0Zsb2F0IiwgInR5cGUiOiBbIm51bGwiLCAiZmxvYXQiXX0sIHsibmFtZSI6ICJhSW50IiwgInR5cGUiOiAiaW50In0sIHsibmFtZSI6ICJiSW50IiwgInR5cGUiOiAiaW50In0sIHsibmFtZSI6ICJjSW50IiwgInR5cGUiOiBbIm51bGwiLCAiaW50Il19LCB7Im5hbWUiOiAiYUxvbmciLCAidHlwZSI6ICJsb25nIn0sIHsibmFtZSI6ICJiTG9uZyIsICJ0eXBlIjogImxvbmcifSwgeyJuYW1lIjogImNMb25nIiwgInR5cGUiOiBbIm51bGwiLCAibG9uZyJdfSwgeyJuYW1lIjogImFNaWNyb3MiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifX0sIHsibmFtZSI6ICJiTWljcm9zIiwgInR5cGUiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWljcm9zIn19LCB7Im5hbWUiOiAiY01pY3JvcyIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pY3JvcyJ9XX0sIHsibmFtZSI6ICJhTmFub3MiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1uYW5vcyJ9fSwgeyJuYW1lIjogImJOYW5vcyIsICJ0eXBlIjogeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW5hbm9zIn19LCB7Im5hbWUiOiAiY05hbm9zIiwgInR5cGUiOiBbIm51bGwiLCB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbmFub3MifV19LCB7Im5hbWUiOiAiYVJlY29yZCIsICJ0eXBlIjogeyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkJveCIsICJmaWVsZHMiOiBbeyJuYW1lIjogInZhbHVlIiwgInR5cGUiOiAibG9uZyJ9XX19LCB7Im5hbWUiOiAiYlJlY29yZCIsICJ0eXBlIjogIkJveCJ9LCB7Im5hbWUiOiAiY1JlY29yZCIsICJ0eXBlIjogWyJudWxsIiwgIkJveCJdfSwgeyJuYW1lIjogImFTdHJpbmciLCAidHlwZSI6ICJzdHJpbmcifSwgeyJuYW1lIjogImJTdHJpbmciLCAidHlwZSI6ICJzdHJpbmcifSwgeyJuYW1lIjogImNTdHJpbmciLCAidHlwZSI6IFsibnVsbCIsICJzdHJpbmciXX0sIHsibmFtZSI6ICJhVGltZSIsICJ0eXBlIjogeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pbGxpcyJ9fSwgeyJuYW1lIjogImJUaW1lIiwgInR5cGUiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWlsbGlzIn19LCB7Im5hbWUiOiAiY1RpbWUiLCAidHlwZSI6IFsibnVsbCIsIHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifV19LCB7Im5hbWUiOiAiYVV1aWQiLCAidHlwZSI6IHsidHlwZSI6ICJzdHJpbmciLCAibG9naWNhbFR5cGUiOiAidXVpZCJ9fSwgeyJuYW1lIjogImJVdWlkIiwgInR5cGUiOiB7InR5cGUiOiAic3RyaW5nIiwgImxvZ2ljYWxUeXBlIjogInV1aWQifX0sIHsibmFtZSI6ICJjVXVpZCIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogInN0cmluZyIsICJsb2dpY2FsVHlwZSI6ICJ1dWlkIn1dfV19', mistake: 'none'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    compare: fault-free
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/event-3.avsc'}
    outputs:
      copies: {query: 'SELECT * FROM events', format: avro, schema: '${schemas}/event-3.avsc'}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  query/avro.3: {seeds: [0, 1]}
  query/avro.4: {seeds: [0], set: [pipeline.options.mistake=swap card aString]}
  query/avro.5: {seeds: [0], set: [pipeline.options.mistake=skip cLong]}
---
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: json, schema: 'none', mistake: 'none'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    compare: fault-free
    inputs:
      events: {key: card, time: ts, watermarks: 5s, fields: {aBoolean: boolean, bBoolean: boolean, cBoolean: boolean or null, aDecimal: decimal, bDecimal: decimal, cDecimal: decimal or null, aDouble: double, bDouble: double, cDouble: double or null, aId: id, bId: id, cId: id or null, aLong: long, bLong: long, cLong: long or null, aString: string, bString: string, cString: string or null, aTime: time, bTime: time, cTime: time or null, aUuid: uuid, bUuid: uuid, cUuid: uuid or null}}
    outputs:
      copies: {query: 'SELECT card, UNIX_MILLIS(ts) AS ts, aBoolean, bBoolean, cBoolean, aDecimal, bDecimal, cDecimal, aDouble, bDouble, cDouble, aId, bId, cId, aLong, bLong, cLong, aString, bString, cString, UNIX_MILLIS(aTime) AS aTime, UNIX_MILLIS(bTime) AS bTime, UNIX_MILLIS(cTime) AS cTime, aUuid, bUuid, cUuid FROM events'}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  query/json-none-none: {seeds: [0, 1]}
  query/json-none-swap-card-astring: {seeds: [0], set: [pipeline.options.mistake=swap card aString]}
  query/json-none-skip-clong: {seeds: [0], set: [pipeline.options.mistake=skip cLong]}
---
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: avro, schema: 'eyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkV2ZW50IiwgImZpZWxkcyI6IFt7Im5hbWUiOiAiY2FyZCIsICJ0eXBlIjogInN0cmluZyJ9LCB7Im5hbWUiOiAidHMiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX0sIHsibmFtZSI6ICJhQ29hcnNlIiwgInR5cGUiOiB7InR5cGUiOiAiYXJyYXkiLCAiaXRlbXMiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWlsbGlzIn19fSwgeyJuYW1lIjogImJDb2Fyc2UiLCAidHlwZSI6IHsidHlwZSI6ICJhcnJheSIsICJpdGVtcyI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX19LCB7Im5hbWUiOiAiY0NvYXJzZSIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pbGxpcyJ9fV19LCB7Im5hbWUiOiAiYU1hcCIsICJ0eXBlIjogeyJ0eXBlIjogIm1hcCIsICJ2YWx1ZXMiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbmFub3MifX19LCB7Im5hbWUiOiAiYk1hcCIsICJ0eXBlIjogeyJ0eXBlIjogIm1hcCIsICJ2YWx1ZXMiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbmFub3MifX19LCB7Im5hbWUiOiAiY01hcCIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogIm1hcCIsICJ2YWx1ZXMiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbmFub3MifX1dfSwgeyJuYW1lIjogImFMaXN0IiwgInR5cGUiOiB7InR5cGUiOiAiYXJyYXkiLCAiaXRlbXMiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWljcm9zIn19fSwgeyJuYW1lIjogImJMaXN0IiwgInR5cGUiOiB7InR5cGUiOiAiYXJyYXkiLCAiaXRlbXMiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWljcm9zIn19fSwgeyJuYW1lIjogImNMaXN0IiwgInR5cGUiOiBbIm51bGwiLCB7InR5cGUiOiAiYXJyYXkiLCAiaXRlbXMiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWljcm9zIn19XX0sIHsibmFtZSI6ICJhVW5pb24iLCAidHlwZSI6IHsidHlwZSI6ICJhcnJheSIsICJpdGVtcyI6IFsic3RyaW5nIiwgImRvdWJsZSIsIHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifV19fSwgeyJuYW1lIjogImJVbmlvbiIsICJ0eXBlIjogeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogWyJzdHJpbmciLCAiZG91YmxlIiwgeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pY3JvcyJ9XX19LCB7Im5hbWUiOiAiY1VuaW9uIiwgInR5cGUiOiBbIm51bGwiLCB7InR5cGUiOiAiYXJyYXkiLCAiaXRlbXMiOiBbInN0cmluZyIsICJkb3VibGUiLCB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWljcm9zIn1dfV19XX0=', mistake: 'none'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    compare: fault-free
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/event-4.avsc'}
    outputs:
      copies: {query: 'SELECT * FROM events', format: avro, schema: '${schemas}/event-4.avsc'}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  query/avro.6: {seeds: [0, 1]}
  query/avro.7: {seeds: [0], set: [pipeline.options.mistake=cut aList]}
---
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: avro, schema: 'eyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkV2ZW50IiwgImZpZWxkcyI6IFt7Im5hbWUiOiAiY2FyZCIsICJ0eXBlIjogInN0cmluZyJ9LCB7Im5hbWUiOiAidHMiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX0sIHsibmFtZSI6ICJhVW50b2xkIiwgInR5cGUiOiB7InR5cGUiOiAiYXJyYXkiLCAiaXRlbXMiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWljcm9zIn19fSwgeyJuYW1lIjogImJVbnRvbGQiLCAidHlwZSI6IHsidHlwZSI6ICJhcnJheSIsICJpdGVtcyI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifX19LCB7Im5hbWUiOiAiY1VudG9sZCIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pY3JvcyJ9fV19LCB7Im5hbWUiOiAiYUxpc3QiLCAidHlwZSI6IHsidHlwZSI6ICJhcnJheSIsICJpdGVtcyI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifX19LCB7Im5hbWUiOiAiYkxpc3QiLCAidHlwZSI6IHsidHlwZSI6ICJhcnJheSIsICJpdGVtcyI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifX19LCB7Im5hbWUiOiAiY0xpc3QiLCAidHlwZSI6IFsibnVsbCIsIHsidHlwZSI6ICJhcnJheSIsICJpdGVtcyI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifX1dfV19', mistake: 'cut aUntold'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    model: {class: dev.tidemark.dist.flink.jobs.CopiedLists, stage: copy}
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/event-5.avsc'}
    outputs:
      copies: {format: avro, schema: '${schemas}/event-5.avsc'}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  model/avro: {seeds: [0]}
  model/avro.2: {seeds: [0], set: [pipeline.options.mistake=cut aList]}
---
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: avro, schema: 'eyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkV2ZW50IiwgImZpZWxkcyI6IFt7Im5hbWUiOiAiY2FyZCIsICJ0eXBlIjogInN0cmluZyJ9LCB7Im5hbWUiOiAidHMiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX0sIHsibmFtZSI6ICJhVW50b2xkIiwgInR5cGUiOiB7InR5cGUiOiAiYXJyYXkiLCAiaXRlbXMiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWljcm9zIn19fSwgeyJuYW1lIjogImJVbnRvbGQiLCAidHlwZSI6IHsidHlwZSI6ICJhcnJheSIsICJpdGVtcyI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifX19LCB7Im5hbWUiOiAiY1VudG9sZCIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pY3JvcyJ9fV19LCB7Im5hbWUiOiAiYUxpc3QiLCAidHlwZSI6IHsidHlwZSI6ICJhcnJheSIsICJpdGVtcyI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifX19LCB7Im5hbWUiOiAiYkxpc3QiLCAidHlwZSI6IHsidHlwZSI6ICJhcnJheSIsICJpdGVtcyI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifX19LCB7Im5hbWUiOiAiY0xpc3QiLCAidHlwZSI6IFsibnVsbCIsIHsidHlwZSI6ICJhcnJheSIsICJpdGVtcyI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifX1dfV19', mistake: 'none'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    stages: {kept: {filter: 'true'}}
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/event-5.avsc'}
    outputs:
      copies: {format: avro, schema: '${schemas}/event-5.avsc', from: kept, fields: {card: card}}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  stages/avro: {seeds: [0]}
  stages/avro.2: {seeds: [0], set: [pipeline.options.mistake=cut aList]}
---
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: avro, schema: 'eyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkV2ZW50IiwgImZpZWxkcyI6IFt7Im5hbWUiOiAiY2FyZCIsICJ0eXBlIjogInN0cmluZyJ9LCB7Im5hbWUiOiAidHMiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX0sIHsibmFtZSI6ICJhTGlzdCIsICJ0eXBlIjogeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogImxvbmcifX0sIHsibmFtZSI6ICJiTGlzdCIsICJ0eXBlIjogeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogImxvbmcifX0sIHsibmFtZSI6ICJjTGlzdCIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogImxvbmcifV19XX0=', mistake: 'none'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    stages: {kept: {filter: 'true'}}
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/event-6.avsc'}
    outputs:
      copies: {format: avro, schema: '${schemas}/event-6.avsc', from: kept, fields: {card: card}}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  stages/avro.3: {seeds: [0]}
  stages/avro.4: {seeds: [0], set: [pipeline.options.mistake=swap aList bList]}
  query/avro.8: {seeds: [0], set: ['contract={compare: fault-free, inputs: {events: {key: card, time: ts, watermarks: 5s, format: avro, schema: "${schemas}/event-6.avsc"}}, outputs: {copies: {query: SELECT * FROM events, format: avro, schema: "${schemas}/event-6.avsc"}}}']}
---
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: avro, schema: 'eyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkV2ZW50IiwgImZpZWxkcyI6IFt7Im5hbWUiOiAiY2FyZCIsICJ0eXBlIjogInN0cmluZyJ9LCB7Im5hbWUiOiAidHMiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX0sIHsibmFtZSI6ICJhTWljcm9zIiwgInR5cGUiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWljcm9zIn19LCB7Im5hbWUiOiAiYk1pY3JvcyIsICJ0eXBlIjogeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pY3JvcyJ9fSwgeyJuYW1lIjogImNNaWNyb3MiLCAidHlwZSI6IFsibnVsbCIsIHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifV19XX0=', mistake: 'cut aMicros'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    compare: fault-free
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/event-7.avsc'}
    outputs:
      copies: {query: 'SELECT * FROM events', format: avro, schema: '${schemas}/event-7.avsc'}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  query/avro.9: {seeds: [0]}
  query/avro.10: {seeds: [0], set: ['contract.outputs.copies.query=SELECT card, ts, CAST(aMicros AS TIMESTAMP(3)) AS aMicros, bMicros, cMicros FROM events']}
---
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: avro, schema: 'eyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkV2ZW50IiwgImZpZWxkcyI6IFt7Im5hbWUiOiAiY2FyZCIsICJ0eXBlIjogInN0cmluZyJ9LCB7Im5hbWUiOiAidHMiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX0sIHsibmFtZSI6ICJhTGlzdCIsICJ0eXBlIjogeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogImxvbmcifX0sIHsibmFtZSI6ICJiTGlzdCIsICJ0eXBlIjogeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogImxvbmcifX0sIHsibmFtZSI6ICJjTGlzdCIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogImxvbmcifV19LCB7Im5hbWUiOiAiYUJ5dGVzIiwgInR5cGUiOiAiYnl0ZXMifSwgeyJuYW1lIjogImJCeXRlcyIsICJ0eXBlIjogImJ5dGVzIn0sIHsibmFtZSI6ICJjQnl0ZXMiLCAidHlwZSI6IFsibnVsbCIsICJieXRlcyJdfV19', mistake: 'swap aList bList'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    model: {class: dev.tidemark.dist.flink.jobs.CopiedLists, stage: copy}
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/event-8.avsc'}
    outputs:
      copies: {format: avro, schema: '${schemas}/event-8.avsc'}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  model/avro.3: {seeds: [0]}
  model/avro.4: {seeds: [0], set: [pipeline.options.mistake=swap aBytes bBytes]}
---
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: avro, schema: 'eyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkV2ZW50IiwgImZpZWxkcyI6IFt7Im5hbWUiOiAiY2FyZCIsICJ0eXBlIjogInN0cmluZyJ9LCB7Im5hbWUiOiAidHMiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX0sIHsibmFtZSI6ICJhTGlzdCIsICJ0eXBlIjogeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogImxvbmcifX0sIHsibmFtZSI6ICJiTGlzdCIsICJ0eXBlIjogeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogImxvbmcifX0sIHsibmFtZSI6ICJjTGlzdCIsICJ0eXBlIjogWyJudWxsIiwgeyJ0eXBlIjogImFycmF5IiwgIml0ZW1zIjogImxvbmcifV19XX0=', mistake: 'swap aList bList'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    compare: fault-free
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/event-6.avsc'}
    outputs:
      copies: {query: 'SELECT * FROM events', format: avro, schema: '${schemas}/event-6.avsc'}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  query/avro.11: {seeds: [0]}
---
spec: |
  pipeline:
    name: copy
    engine: flink
    jars: ['${jobs}', '${home}/examples/flink-risk/target/flink-risk.jar', '${home}/lib/protobuf-java.jar']
    entry-point: dev.tidemark.dist.flink.jobs.CopyJob
    options: {format: avro, schema: 'eyJ0eXBlIjogInJlY29yZCIsICJuYW1lIjogIkV2ZW50IiwgImZpZWxkcyI6IFt7Im5hbWUiOiAiY2FyZCIsICJ0eXBlIjogInN0cmluZyJ9LCB7Im5hbWUiOiAidHMiLCAidHlwZSI6IHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWxsaXMifX0sIHsibmFtZSI6ICJhTGlzdCIsICJ0eXBlIjogeyJ0eXBlIjogImxvbmciLCAibG9naWNhbFR5cGUiOiAidGltZXN0YW1wLW1pY3JvcyJ9fSwgeyJuYW1lIjogImJMaXN0IiwgInR5cGUiOiB7InR5cGUiOiAibG9uZyIsICJsb2dpY2FsVHlwZSI6ICJ0aW1lc3RhbXAtbWljcm9zIn19LCB7Im5hbWUiOiAiY0xpc3QiLCAidHlwZSI6IFsibnVsbCIsIHsidHlwZSI6ICJsb25nIiwgImxvZ2ljYWxUeXBlIjogInRpbWVzdGFtcC1taWNyb3MifV19XX0=', mistake: 'none'}
  workload: {events: 200, keys: 10, span: 5m}
  contract:
    model: {class: dev.tidemark.dist.flink.jobs.CopiedLists, stage: copy}
    inputs:
      events: {key: card, time: ts, watermarks: 5s, format: avro, schema: '${schemas}/event-9.avsc'}
    outputs:
      copies: {format: avro, schema: '${schemas}/event-9.avsc'}
  faults: {checkpoints: 3}
  assume: {}
jobs:
  model/avro.5: {seeds: [0]}
  model/avro.6: {seeds: [0], set: [pipeline.options.mistake=cut aList]}

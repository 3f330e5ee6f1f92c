# Jobs of SinkLayoutsIT.
spec: ${home}/examples/flink-risk/tidemark.yaml
set: [workload.events=20000, workload.keys=500]
jobs:
  window/store-any-keyed-late-dropped: {seeds: [0], set: ['pipeline.options.store=store://any', pipeline.options.sinks=keyed, pipeline.options.bug=late-dropped]}
  window/store-any-keyed-watermark-not-restored: {seeds: [0, 1], set: ['pipeline.options.store=store://any', pipeline.options.sinks=keyed, pipeline.options.bug=watermark-not-restored]}
  window/store-any-keyed-dedup-by-value: {seeds: [0], set: ['pipeline.options.store=store://any', pipeline.options.sinks=keyed, pipeline.options.bug=dedup-by-value]}
  window/store-any-operators-recommit: {seeds: [0], set: ['pipeline.options.store=store://any', pipeline.options.sinks=operators, pipeline.options.bug=recommit]}
  window/store-any-operators-late-dropped: {seeds: [0], set: ['pipeline.options.store=store://any', pipeline.options.sinks=operators, pipeline.options.bug=late-dropped]}
  window/store-any-operators-watermark-not-restored: {seeds: [0, 1], set: ['pipeline.options.store=store://any', pipeline.options.sinks=operators, pipeline.options.bug=watermark-not-restored]}
  window/store-any-operators-dedup-by-value: {seeds: [0], set: ['pipeline.options.store=store://any', pipeline.options.sinks=operators, pipeline.options.bug=dedup-by-value]}
  window/no-alignment: {seeds: [0, 1], set: [pipeline.options.bug=no-alignment, 'faults.exclude=[kill,close,zombie,coordinator-loss,rescale,new-job-id,upgrade,rollback,applied-after-death,call-refused,reply-lost]']}
  window/store-any-keyed-none: {seeds: [0, 1], set: ['pipeline.options.store=store://any', pipeline.options.sinks=keyed, pipeline.options.bug=none]}
  window/store-any-buffering-none: {seeds: [0, 1], set: ['pipeline.options.store=store://any', pipeline.options.sinks=buffering, pipeline.options.bug=none]}
  window/store-any-batching-unflushed-none: {seeds: [1], set: ['pipeline.options.store=store://any', pipeline.options.sinks=batching-unflushed, pipeline.options.bug=none]}
  window/store-any-operators-dropping-none: {seeds: [1], set: ['pipeline.options.store=store://any', pipeline.options.sinks=operators-dropping, pipeline.options.bug=none]}

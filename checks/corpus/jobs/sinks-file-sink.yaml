# Jobs of FileSinkIT.
spec: ${sinks}/files.yaml
set: [workload.events=1000, workload.keys=20, faults.checkpoints=8, pipeline.parallelism=2]
jobs:
  window/parquet-compact: {seeds: [1, 2], set: ['pipeline.jars=[target/sinks-job.jar, target/lib/*.jar, target/kafka-2/*.jar]', pipeline.flink-version=2.3, pipeline.options.sink=parquet, pipeline.options.compact=true]}
  window/hidden: {seeds: [1], set: [pipeline.options.bug=hidden, pipeline.bindings.archive=spending, 'assume.sink-guarantee=[spending]']}
  window/no-newline: {seeds: [1], set: [pipeline.options.bug=no-newline]}
  window/hidden.2: {seeds: [1], set: [pipeline.options.bug=hidden]}
  window/first-file-only-compact: {seeds: [1], set: [pipeline.options.bug=first-file-only, pipeline.options.compact=true]}
  window/unfinished-gzip: {seeds: [1], set: [pipeline.options.bug=unfinished, pipeline.options.sink=gzip]}
  window/lines: {seeds: [1, 2], set: [pipeline.options.sink=lines]}
  window/lines-compact-every-60: {seeds: [1, 2], set: [pipeline.options.sink=lines, pipeline.options.compact=true, pipeline.options.every=60]}
  window/minutes-600: {seeds: [1], set: [pipeline.options.minutes=600]}
  window/s3p-lake-spending: {seeds: [1], set: ['pipeline.options.to=s3p://lake/spending', pipeline.bindings.archive=spending, 'assume.sink-guarantee=[spending]']}

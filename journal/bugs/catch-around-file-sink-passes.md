# A catch that swallowed a chained `FileSink`'s errors passed

Status: fixed.

**Found by** a model, writing jobs after public ones. A `flatMap` had its catch for bad records around `collect`. On Flink a chained writer's `IOException` lands there, and the row is lost. It passed 200 of 200.

**Cause.** An endless job's file or Iceberg writer must not learn that a trial's input ends. Flink ends a chain as a whole, so the host cut the chain before the writer. Its errors then restarted the job.

**Fix.** The chain stays. Flink ends it by walking a list from a field that serves nothing else, and `ChainEnds` gives that field a copy without the writer and what follows it. SQL's and Iceberg's writers took the same path, and are mended with it.

Unlinking the writer from the real list would have hidden it from checkpoints too. Sparing the whole task would have kept the end from a source in it, and so the last watermark from the job.

With that alone, a small job of this kind failed 1 trial of 100, since only the opening of a file could meet an outage. A row's write now can too.

**Cost.** Such jobs have fewer tasks, so their seeds are other trials.

**Test.** `OutagesIT`, with the sink `folder`.

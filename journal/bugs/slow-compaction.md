# A file sink that compacted every 60 checkpoints failed as `lost`

Status: fixed in 0.6.0.

**Found.** By a model, trying suspected bugs. A stock `FileSink` failed 9 of 16 trials.

**Cause.** The end of a trial gave up after 16 checkpoints.

**Fix.** The binding reads the sink's strategy, and the end waits for that many more. After two hours they come quickly again. A sink that compacts
only by size, or after more than 5,000 checkpoints, is refused, since its last rows could never show.

**Test.** `FileSinkIT.aRightSinkPassesWithItsLineage`, with `every=60`.

**What else.** The refusal has no test. The run on real Flink was the finder's, and was not repeated.

**Cost.** More checkpoints, for such sinks only.

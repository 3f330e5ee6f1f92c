# A newer guard changed the ids within an earlier sink

Status: fixed.

**Found by** a model, testing the fixes to the guard. A job with chaining off had a `FileSink` with no uid above the guard. Its savepoint from the guard of 0.7.0 did not restore,
and with `--allowNonRestoredState` the 1,000 rows of the sink's open file never showed.

**Cause.** Flink expands a sink into a writer and a committer. The guard of 0.7.0 left the two chained, and [cutting them](guard-chains-earlier-sinks.md) changes both ids. `UnsureIds` looked only at the edge into a sink.
The drawn graphs missed it, since all their sinks have a uid and no committer.

**Fix.** Such a job is refused as it is built, until the sink has a uid or pinned ids. So is one whose sink adds steps before its writer. A sink with `disableChaining()` had the same ids under every guard, and passes.

Leaving the two chained would have kept the ids of 0.7.0, and lost those of 0.6.0.

**Cost.** Such a job needs an edit. Flink can pin only a sink's writer and committers, and no other step that it adds.

**Test.** `ChainsTest.anEarlierSinkWithACommitterNeedsFixedIdsUnlessItNeverChained`.

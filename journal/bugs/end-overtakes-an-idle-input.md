# The end of a trial overtook the rows of an idle input

Status: fixed in 0.7.0.

**Found by** a model, using the release as a team would. A SQL job with a deduplication, an interval join and a `HOP` failed one seed of 32 under a query. Its sources had gone idle under backpressure. The job was not kept.

**Reproducing it.** I guessed that the idleness clock ran on under backpressure, but it stops, as in Flink. None of about 640 trials of such jobs failed. A source that reads again after idling is
excused, so a *failure* needed one that never read again: the end of the input. A deduplication on both inputs, one of them sparse, and backpressure pinned across the end, failed 1 of 12. With a tighter join, 9 of 9 fail.

**Cause: Tidemark.** A reader that has read everything waits for the others. If one of those is under backpressure for longer than the idleness timeout, the waiting reader goes idle. Its deduplication still holds
the last rows, for a watermark. The other input then ends, and its maximum watermark passes the join first, so the held rows are late. The silence exists only because the trial's log ends.

Flink would lose such rows in production too, if an input really fell silent. A comparison promises that nothing is late, and has no such silence.

**Fix.** Once the log has ended, a reader's wait for the others counts as backpressure, so it does not go idle. Excusing the difference lost, since the right job's run would never pass.

**Test.** `QueryIT.anInputThatWaitsForAnothersBacklogAtTheEndLosesNoRow`.

**Not tried.** Sources also stay open at the end for a job's processing-time timers, and may go idle then.

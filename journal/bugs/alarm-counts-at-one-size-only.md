# A build with a determinism alarm passes at a smaller size

Status: fixed.

Found by a model, reading which failures a build's sizes share, and shown with stub verdicts. `c1@wide` had an alarm, and `c1@pr` passed.

**Cause.** [Sizes shared only failures.](../failures-belong-to-a-build.md) But a job that does not replay is not mended by smaller trials either.

**Fix.** An alarm makes the runs of the build's other commits inconclusive, and is kept as long as they are. One in an upgrade from another release does not count, since that release may be its cause.

**Cost.** Another size no longer gets around [an alarm that a sick machine raised](sick-machine-is-believed-alone.md). That takes another build.

**Test.** `RevisionsTest.anAlarmAtOneSizeKeepsTheOthersFromPassingForAsLongAsTheyAreKept`.

# After a drain, the guard restored the fastest source's watermark

Status: fixed in 0.6.0.

Found by a model, testing the guard on a MiniCluster and Kafka. Four partitions stood at different event times. After `stop --drain` and a resume,
up to 27% of the amounts were missing, with no error.

**Cause.** In a drain each source sends the end of time by itself. Flink takes the minimum over the channels, so the watermark climbs through those of
the faster sources on its way there. The guard saved the last one below `Long.MAX_VALUE` as "the watermark before the drain". Its only test of a drain had one source.

**Fix.** A draining savepoint holds no watermark at all. The guard tells a drain by the savepoint's type, and never by a value. The watermark of the last
completed checkpoint would have been right too, but it needs notices that can be lost, and a drain has purged every window anyway, so any later event reopens one.

**Test.** `SideBySideIT.aDrainOfSkewedSourcesLosesNothingOfTheSlowOne`. The fast source stops only once its watermark has reached the window, so the loss does not depend on luck.
`skewedAndIdleSourcesLoseNothingThroughFailoversRescalesAndStops` runs guarded and plain jobs through the same seeded stories.

**A wrong guess.** The first version of that test lost an event in the *plain* job. A drain's end of time can pass the last event of a source that is still marked idle.
That is Flink's own race, so the test now flushes the channels with a savepoint before it drains.

**Cost.** After a drained savepoint, a too-late event can reopen a window, as in plain Flink.

**Tried, and left.** With idle sources, subtasks can save different watermarks at one aligned barrier, and a rescale takes the highest. The job had really reached that
one on the same inputs, and the lowest would reopen windows, so it stays.

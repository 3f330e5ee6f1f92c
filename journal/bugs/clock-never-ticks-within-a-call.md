# Processing time never moved within a call

Status: fixed.

Found by a model, testing the core. A job read `currentProcessingTime()` once for its map's key, and again for its timer. It passed, and lost 140 of 200,000 payments on Flink 1.20.3.

**Cause.** Every clock gave the simulator's instant, which stands still during a step.

**Fix.** In the seeds with several machines, one in eight of a task's repeated reads at one instant finds that the millisecond has ended. The JDK's clocks and Flink's tick together.
That happens once an instant at most, so no clock goes back when the simulator moves on. Each `nanoTime` of the job's also takes 25 ns, so dividing by an elapsed time no longer throws.

Only reads in the job's own code count. Ticking inside the clocks would have been simpler, but how often a library reads one depends on its caches, and so on the runner's past.

**Cost.** A job that reads a clock twice in a step has other digests. Reads through a method reference or a library cause no tick.

**Test.** `TaskClocksTest`.

# A guard that is refuted restarts the job, and does not stop it

A deployment may read old events under a restored watermark. The guard first [stopped such a job](bugs/guard-misses-topic-of-hybrid-source.md). A stop that is wrong is an outage, so it had to be sure:
it left out sessions, at-least-once checkpoints and fixed job ids, [which then lost events](bugs/guard-stop-is-off-for-some-jobs.md). And with no window behind it, it still [stopped sound jobs](bugs/guard-without-window-stops-sound-job.md).

The only way on from a stop was to start without the watermark. The guard now does that itself: it fails once, and the next attempt restores none. A wrong guess then costs one failover, and leaves the job
as plain Flink would. So the exceptions are gone.

The next attempt has to know why the last one failed.

| Option | Why not |
|---|---|
| Distrust each later attempt that restores the same savepoint | Any crash before the first checkpoint would reopen windows |
| A static field | The next attempt may run in another JVM, and all subtasks must give up |
| Hold the first records back until they decide, with no restart | A quiet subtask would wait for the next barrier, in every deployment |
| **Flink's global aggregates** | Chosen. The job's master keeps them through failovers and no longer |

By hand, on MiniClusters of Flink 1.20.3 and 2.3.0, a plain job, a fixed id, at-least-once checkpoints and sessions each counted 50 of 50 old events. Savepoints of the guards of 0.6.0 and 0.7.0 restored on both.

**Cost.** The failed attempt may have sent up to 32 records for each subtask to a late output that is not transactional. Each subtask makes one call to the master as it starts. A job with no restarts is stopped as before, with the same advice.

**The control of `WatermarkGuardIT`** had come to expect the stop, where it once counted lost events. That was weaker: it no longer showed that the scenario loses any, so its twin could have passed for nothing.
It counts them again, with an operator that cannot be refuted. Neither job may restart, since that would hide a wrong watermark.

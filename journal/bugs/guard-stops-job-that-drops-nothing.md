# The guard stopped a job whose window would have counted every record

Status: fixed.

**Found by** a model, testing the fixes to the guard. An unchanged job was resumed on 50 delayed events, and failed at each start from that savepoint. The events lay in a session that was still open,
or within the allowed lateness of a window that shared the guard with a map.

**Cause.** [The stop](guard-misses-topic-of-hybrid-source.md) judged a record by its own window, but Flink merges sessions before it judges. And the guard kept only the rule of its last reader, which for a map was to drop all that is behind the watermark.

**Fix.** `Lateness` holds every window that reads the guard. A record counts toward the stop if one of them is sure to drop it, which a session window never is. Other operators decide only where no window reads the guard.

| Option | Why not |
|---|---|
| Stop only if all windows drop the records | A lenient window would hide a strict one's loss |
| Track sessions in the guard | That takes keyed state, which no earlier savepoint has |
| Never stop where there is no window | A process function that drops late records would lose them all |

**Cost.** A job with only session windows was never stopped, and a process function with no window beside it still could be. [A restart has since replaced the stop](../guard-gives-its-watermark-up.md).

**Test.** `LatenessTest`.

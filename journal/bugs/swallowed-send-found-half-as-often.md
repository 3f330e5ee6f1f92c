# A swallowed error of a `KafkaSink` was found half as often as in 0.5.0

Status: fixed in 0.6.0.

**Found by** a model, measuring its own fix of [the exactly-once case](exactly-once-error-swallowed.md).

**How it showed.** An at-least-once job that catches what `collect` throws failed in 39 of 200 trials on 0.5.0, and now in 19.

**Cause.** A job can swallow only a failure that comes out of a write. Any other restarts it, and that mends the loss. Most outages were first met by a record in flight or by a checkpoint's flush, or lasted until one was.

**Fix.** The broker now does what is worst for a connector's sink, within what Kafka can do:

| | Failed, of 200 |
|---|---|
| The report of a record that expired in flight waits for the next write or flush, and the outage is over for sinks once one record has failed | 32 |
| In three seeds of four, what was sent before an outage has arrived when it is flushed | 41 |

Seeds 200 to 399 gave 40. No fault was added, so no right job restarts more often. A producer of the job's own is treated as before.

**Test.** `SwallowedSendsIT` wants 18 of 24 seeds with an outage. It gets 21, and got 12 before. My first limit was half, which the old code met.

**Cost.** The traces of Kafka sinks change in seeds with an outage. A failing flush is tried a quarter as often.

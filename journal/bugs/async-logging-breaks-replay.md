# An asynchronous appender broke replay

Status: fixed.

Found by a model, testing the workers. A job that logs through Log4j's `Async` appender, and has a producer of its own, gave another trace in each execution.

**Cause.** Logging may have real threads. When the trial's thread parked at their queue, we took that for the job's wait, and flushed its producer.

**Fix.** The trial's world knows while an appender is at work (`AppenderCall`). Waits then run nothing and move no clock, and draws come from a stream of their own.

I dropped giving logging another world, or none. It calls the job's `toString` methods and appenders, which need the trial's hashes and bans.

**Cost.** Two calls for each message that is written.

**Test.** `LoggingTest`.

# A daily log file shifted the job's random numbers

Status: fixed.

Found by a model, testing the workers. Saved seeds did not replay if the job drew random numbers and logged to a file that rolls daily.

**Cause.** Log4j draws a number at each rollover, from the job's stream. Logging is never reset, so whether it rolled depended on the runner's earlier trials.

**Fix.** [Appenders have their own stream](async-logging-breaks-replay.md).

**Test.** `LoggingTest`.

# A job that forgets a quiet key by reading the clock passes

Status: fixed in 0.10.0.

**Found by** a model, trying to break the fixes of this release.

**How it showed.** The job stores when it last saw a key, and starts its total anew if the processing time has moved on by over an hour. With busy keys it passes 16 of 16 trials, with its values called proved. It fails over a span of 256 hours.

**Cause.** Only a timer or a time to live leads to an execution with quiet keys. A job that reads the clock owes nothing.

**Fix.** If the job's own code reads the time of day, from Flink or the JDK, an operator of its own that keeps state gets the execution with quiet keys. Its events lie over an hour apart, so most keys pause for days.

**What is left.** This is not done for an operator that sets timers by the clock, or in a job whose timers set others, where so long a span is dear. A limit of months may be beyond the pauses.

**Test.** `ForgettingIT.oneThatIsForgottenByReadingTheClockFails`.

# Flink's Guava kept an enum of an earlier trial

Status: fixed.

Found by a model, testing the workers. A right job parsed an enum with `Enums.getIfPresent`, and failed in every seed, since the constant was not its own.

**Cause.** A job's enum can be made anew in each trial, but the libraries that Flink brings were never reset, and Guava caches constants.

**Fix.** Flink's Commons, Guava and Jackson are rewritten and reset like a job's classes (`EngineLibraries`). Flink's code, the job's and reflection all pass their guards. Two things differ:

- Their enums and interfaces stay, since Flink's own constants may hold those.
- Their initialisers see the trial's zone, locale and properties, but do not draw from its dice. Flink's caches decide whether one runs, so a warm trial would have drawn less than a cold one.

I dropped giving the job its own copies: Jackson's types are part of Flink's API, so the two would not link.

**Cost.** Those initialisers run again in each trial and restart. No digest changed among 45 verdicts of the corpus's JSON, SQL and Iceberg jobs.

**Test.** `HostClassesTest`.

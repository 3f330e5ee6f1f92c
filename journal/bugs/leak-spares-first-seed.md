# A leak that spared the first seed passed a wrong job

Status: fixed.

Found by a model, testing the workers. After another pipeline, a job that is wrong in some seeds passed with no alarm.

**Cause.** [A leak between commits](flinks-commons-leak-between-pipelines.md). The net for such leaks compared only the run's first seed with a clean JVM, and took a JVM for clean even after the commit's own trials.

**Fix.** [No runner serves two commits](../one-commit-per-runner.md). Clean now means that no trial has run, and the first recheck of each quarter is clean.
The seeds that are rechecked are part of the replicated state, so I kept them. A run of 100 seeds or fewer has one by default.

**Cost.** Up to four cold JVMs a run. On the model of the workers, 5,000 trials of 0.5 s on 400 cores, with a cold start of 6 s, take 10.6 s, where they took under 7.75 s.

**Tests.** `CleanRecheckTest`, `CleanRunnerIT`.

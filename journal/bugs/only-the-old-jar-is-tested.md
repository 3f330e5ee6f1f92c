# With a previous release, some commands ran only the old jar

Status: fixed in 0.6.0.

Found by a model, testing the clients. `check`, a regression case and a run without the search passed a jar whose every row was wrong.

**Cause.** Half of the seeds start in the previous release, and only the search planned the upgrade that moves them on.

**Fix.** A trial starts there only if an upgrade is planned or pinned. `check` also runs a tiny trial in each consumer of a Flink job. A case that had no previous release does not take the spec's: the first rule alone would have let a pinned `upgrade` or `rollback`, which did nothing when the case was made, hand its events to the old jar.

**Test.** `WhichReleaseRunsIT`.

**Cost and limits.** One more tiny trial in `check` for each further consumer. Under `compare`, the baseline now always runs the new jar.

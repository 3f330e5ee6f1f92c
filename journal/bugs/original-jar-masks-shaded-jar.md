# The unshaded jar made up for what shading had lost

Status: fixed in 0.6.0.

Found by a model, following up a suspicion. `target/*.jar` passed a shaded jar that had lost a service file.

**Cause.** `original-job.jar` went on the class path too.

**Fix.** A glob leaves out `original-X` if it also matches `X`. See [the stale jar](glob-tests-stale-jar.md) for other pairs.

**Test.** `PlainMeaningTest`. `SpecFileTest` expected both jars, and now expects one.

**Cost and limits.** None.

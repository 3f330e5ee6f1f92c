# An upgrade that no trial tried was not listed

Status: fixed in 0.6.0.

Found by a model, following up a suspicion. A job with a changed uid passed, and the report never spoke of an upgrade.

**Cause.** The gap was added only if an upgrade had been asked for.

**Fix.** Every Flink job with no previous release lists it as not checked. No trial can decide more without the old jar.

**Test.** `TrialScopeTest`. It fails with the fix taken out.

**Cost and limits.** None.

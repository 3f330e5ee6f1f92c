# With `workload.only`, a run that tested nothing passed

Status: fixed in 0.6.0.

Found by a model, testing the clients. `only: []` gave a green gate on no events.

**Cause.** The guards against an empty test are off for a case, and any spec with `only` counted as one.

**Fix.** Such a trial has one required gap, "the whole workload". Its own verdict stands, as a case needs, but no run of it passes. Refusing it in `run` would have missed JUnit and the HTTP API.

**Test.** `TrialScopeTest`. It fails with the fix taken out.

**Cost and limits.** A case's replay has one more line under `not checked`.

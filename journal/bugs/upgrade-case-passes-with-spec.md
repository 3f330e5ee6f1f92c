# The case of a failed upgrade passed with nothing fixed

Status: fixed in 0.6.0.

Found by a model, testing the clients. `replay CASE --spec SPEC` passed if the spec had no `pipeline.previous`.

**Cause.** The case took its whole pipeline section from the spec, and so lost its previous release.

**Fix.** It keeps its own, with its jars, unless the spec names one. If those jars are gone, it is refused.

**Test.** `WhichReleaseRunsIT`.

**Cost and limits.** Under JUnit, such a case loads the job once more.

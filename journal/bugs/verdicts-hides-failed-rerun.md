# `verdicts --outcome fail` missed a seed that failed in its rerun

Status: fixed in 0.6.0.

Found by a model, following up a suspicion. The run had failed, and the list was empty.

**Cause.** Only the saved verdict's outcome was compared.

**Fix.** A rerun beside it counts too.

**Test.** `VerdictsCommandTest`. It fails with the fix taken out.

**Cost and limits.** None.

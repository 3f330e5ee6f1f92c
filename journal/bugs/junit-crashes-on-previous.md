# `@TidemarkTest` crashed on a spec with a previous release

Status: fixed in 0.6.0.

Found by a model, testing the clients. Every test ended in a `NullPointerException`.

**Cause.** With the compiled classes as the class path, no jar was looked up, not even the previous release's.

**Fix.** Those are found as usual, so trials upgrade from them to the compiled classes.

**Test.** `WhichReleaseRunsIT` loads a spec in the same way. With the fix taken out, it ends in that exception.

**Cost and limits.** None.

# A rerun in JUnit passed a spec that no trial had tested

Status: fixed.

Found by a model, testing the gate. A pinned fault never struck, so the last seed was an error. Surefire ran that seed again alone, it passed, and the error counted as a flake.

**Cause.** The check ran when a counter of passed seeds reached zero, which it never does in a rerun, or if one seed is skipped.

**Fix.** The last seed's test first runs whichever seeds have not run, and then checks. If that test is itself skipped while others ran, the method does so as it closes.

**Cost.** The last seed alone takes as long as all. `-Dtidemark.seed` still runs just one.

**Test.** `JunitExtensionIT`, with a rerun and with each seed skipped.

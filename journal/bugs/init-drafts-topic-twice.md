# `init` drafted a topic twice

Status: fixed in 0.6.0.

Found by a model, acting as a new user. With two sources on one topic, the draft did not load.

**Cause.** The sketch had an input for each source.

**Fix.** It has one for each topic, and says so if the sources' watermarks differ.

**Test.** `WhichReleaseRunsIT`.

**Cost and limits.** None.

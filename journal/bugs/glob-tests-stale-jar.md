# A glob tested the stale build if only a resource had changed

Status: fixed in 0.6.0.

Found by a model, testing the clients. With `cards-1.0.jar` beside `cards-1.1.jar`, a wrong query in 1.1 passed.

**Cause.** Two matches that held the entry point were compared by their shared classes only.

**Fix.** They are refused if they differ in any file, or if one has a file that the other lacks. The manifest counts too, since a job can read it.

**Test.** `PlainMeaningTest`.

**Cost and limits.** A glob that matches a thin jar and its `-all` twin is now refused; name the one that is deployed.

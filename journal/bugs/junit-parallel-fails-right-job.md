# In parallel, JUnit failed a right job

Status: fixed.

Found by a model, testing the gate. Every trial was an error: "the worker is stopping".

**Cause.** The runner was closed with the stream of tests, which JUnit closes once it has handed them out.

**Fix.** It lives in the method's store, which is closed after the last test has ended. It costs nothing.

**Test.** `JunitExtensionIT`.

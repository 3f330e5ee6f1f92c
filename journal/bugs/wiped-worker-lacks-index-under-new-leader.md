# Under a later leader, a worker whose cache was emptied could not write its jar again

Status: fixed in 0.6.0.

Found by a model, testing the core. An only worker's run was abandoned.

**Cause.** [Mending a jar](wiped-worker-never-recovers.md) reads the parts of its index. A leader has those only once somebody has asked it for that index, and the worker had asked the last one.

**Fix.** A worker that is told that a part is missing asks for the index again.

**Test.** `JarIntakeTest.aWipedWorkerWritesItsJarAgainUnderALeaderThatHasNotIndexedIt`.

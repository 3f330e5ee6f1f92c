# A job ran with the host's version of a library

Status: fixed in 0.6.0.

Found by a model, testing the workers. A job brought Commons Lang 3.18 and ran with the host's 3.12, whose `stripAccents` differs. The right job failed and the wrong one passed. A MiniCluster gave the opposite.

**Cause.** The job's loader asked its parent first for every name. Flink asks the job's jars first.

**Fix.** The loader takes a list of prefixes for which the parent goes first, and the Flink host takes that list from Flink's own options. Resources follow the same order, since the watch on statics reads class files.
Libraries that are kept warm between commits are kept for one such list.

**Test.** `HostClassesTest.aJobsOwnCopyOfALibraryGoesFirstUnlessItsNameIsReserved`.

**Left.** Snappy and LZ4 stay the host's: a trial refuses native code from a job's jars, so a job that brings them, as most do through Kafka's client, could not run otherwise.

The find's script shows the bug on 0.5.0, and not after the fix. With the fix taken out, the test fails.

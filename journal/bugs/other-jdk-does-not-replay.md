# A replay on another JDK raised an alarm, and did not say why

Status: fixed.

Found by a model, testing the workers. A worker on JDK 25 saved a seed whose rows hold a localized time. Its replay on JDK 17 differed, with no word of the JDK.

**Cause.** The two ship different locale data, and nothing recorded which had run.

**Fix.** Each saved verdict has its JDK, in a cluster and in a local run's history. A replay that differs on another names both.

The first fix noted only the JDK of a commit's first worker, which in a mixed fleet may not be that seed's. It now lies beside the verdict, whose own bytes are the same on every JDK for nearly all jobs.
Such a job still needs one JDK, as [the manual says](../../docs/determinism.md#libraries).

**Cost.** One more byte in a stored row, from cluster version 0.8 on.

**Test.** `JdkOfAVerdictTest` and `ReplaysJdkTest`.

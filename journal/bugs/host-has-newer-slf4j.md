# A job that calls SLF4J 2 passed, though Flink has 1.7

Status: fixed in 0.6.0.

Suspected by a model, reading the build, and shown by another. A job that calls `log.atInfo()` passed. On a MiniCluster of 1.20.3 it throws `NoSuchMethodError`, even with SLF4J 2 in its own jar, since `org.slf4j` is always the cluster's.

**Cause.** The hosts took the version that the rest of Tidemark uses. The suspicion was of the 1.20 host, but Flink 2.3 has 1.7.36 as well.

**Fix.** Both hosts have 1.7.36. Such a job ends as any other that does not link: inconclusive, with the method's name.

**Test.** `TaskManagerRulesIT.aJobGetsFlinksOwnSlf4j`, which fails without the fix.

**Cost.** A team that has put SLF4J 2 into its cluster's `lib` cannot say so.

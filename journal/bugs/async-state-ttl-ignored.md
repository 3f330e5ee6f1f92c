# Asynchronous state never expired

Status: fixed.

**Found by** a model, testing the oracle. A balance with a time to live of five minutes passed a model that never forgets. On a MiniCluster with ForSt it expires.

**Cause.** The host serves asynchronous state from ordinary state, through Flink's own conversion of descriptors, which drops the time to live.

**Fix.** The host puts it back wherever it stands for ForSt. On the heap and RocksDB, Flink 2.3 uses that very conversion, so there the state really does last, and so it does in a trial.

In Flink 2.3's source, the wrapper of a reducing state with a time to live overwrites in `asyncAdd`, and does not reduce. The host does the same. We read that, and did not run it on ForSt.

**Cost.** Such a job now owes a test of its expiry, or `harmless-expiry`, like any other.

**Test.** `OrdinaryJobsIT.aPositionThatExpiresFailsAModelThatNeverForgets`.

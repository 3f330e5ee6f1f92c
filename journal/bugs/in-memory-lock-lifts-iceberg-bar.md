# Any `lock-impl` let a Hadoop catalog on an object store pass

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of the last release.

**How it showed.** Such a catalog cannot swap its metadata in one step, so it bars a pass unless it has a lock. Naming `InMemoryLockManager` lifted the bar, though that is Iceberg's default, and holds within one JVM alone.

**Cause.** We looked only at whether the property was set.

**Fix.** That class counts as no lock.

**Test.** `IcebergIT.whatIsNotSimulatedBarsAPass`, and its twin with DynamoDB's lock. A lock class of the job's own is still taken on trust.

**Cost.** None.

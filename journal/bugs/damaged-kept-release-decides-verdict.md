# A flipped bit in a worker's copy of a kept release decided an older commit's verdict

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. One letter of a Flink class changed in the cached archive of 0.5.0, and a seed was saved as inconclusive for good.

**Cause.** [Jars are checked entry by entry](damaged-jar-cache-decides-verdict.md) by the runner that reads them. The archive shared their cache, but was unpacked by `ZipFile`, which checks nothing, and older releases do not check themselves.

**Fix.** The archive is put together from its chunks for each unpacking, and then deleted. Chunks are checked on every read.

**Test.** `KeptReleaseTest.damageToAWorkersCacheDoesNotReachTheReleaseThatItUnpacks`.

**Limit.** Damage to the unpacked jars of 0.4.0 or 0.5.0, while their worker runs, is that release's to find, and it does not. They are deleted when no run needs them.

# A full scratch disk failed a right job that uses Snappy

Status: fixed in 0.6.0.

Found by a model, testing the workers. Its seeds were saved as crash loops, also after there was room again.

**Cause.** Snappy could not unpack its library, its class stayed broken for the runner's life, and the error counted as the job's.

**Fix.** The failed write is [noted where it arises](failing-disk-fails-right-job.md). So is an initialiser of the host that fails for want of a file or a native library, which covers a scratch folder that is gone or `noexec`.

**Test.** `TroublesTest.itCountsEvenIfTheJdkOrAnEngineCatchesIt`. The finder's script passes; `noexec` itself was not tried.

**Rejected.** Counting every failed initialiser of the host. Some fail on every machine, as when Flink probes for an absent library, and such a job would never get a verdict.

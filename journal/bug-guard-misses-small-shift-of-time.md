# The guard misses a shift back in time that leaves some records ahead

Status: open.

**Found** while [mending the guard's trust in its inputs](bug-guard-misses-topic-of-hybrid-source.md). The guard stops a deployment whose first records are all behind the restored watermark. If a release moves only some timestamps back, or all of them by less
than the job's disorder, one record that is ahead ends the doubt. Those that are behind are then dropped, where plain Flink would keep them until its sources send a watermark. The guard logs and counts them.

Such records look just like the too-late ones that the guard exists to drop. Only distrusting every new release would keep them, and that reopens windows at each deployment. Reset the guard in such a release.

Behind session windows it sees no shift of any size, since [a record of any age may belong to an open session](bug-guard-stops-job-that-drops-nothing.md).

**Test.** `FirstRecordsTest`, expected to fail.

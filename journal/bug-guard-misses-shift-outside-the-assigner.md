# The guard drops a few events if a new decoder moves their times back

Status: open.

**Found** while [mending a shift in the assigner](bug-guard-misses-small-shift-of-time.md). A release changes how it decodes or maps a time, and keeps its assigner. If a record is still ahead of the watermark before 33 are too late,
the guard keeps its watermark. It drops them, logs them and counts them. Plain Flink drops their like too, but only once its sources have sent a watermark.

**Why it is open.** Those records look just like the too-late ones that the guard exists to drop. A digest of all code above the guard would see the change, but also each new field of a schema, so most releases would reopen windows.
Reset the guard in such a release.

**Test.** `FirstRecordsTest`, expected to fail.

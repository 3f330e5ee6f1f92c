# A guard with no window after it could stop a sound job

Status: fixed.

**Found** while [mending the stop for sessions](guard-stops-job-that-drops-nothing.md). A job that drops nothing was resumed on 33 delayed events, and failed at every start from that savepoint.

**Cause.** The guard cannot know what a function of the job's own does with a late record, and stopped the job to be safe.

**Fix.** The job [restarts once, without the watermark](../guard-gives-its-watermark-up.md). One whose restart strategy is `none` is still stopped, with the way out.

**Test.** `SideBySideIT.aDeploymentThatReadsOldEventsCountsThem`, with "no window".

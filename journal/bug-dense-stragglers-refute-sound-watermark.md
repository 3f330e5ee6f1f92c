# Behind a join, the guard reopens windows if very many events are late

Status: open.

**Found** while [mending this for fewer stragglers](bug-sorted-stragglers-refute-sound-watermark.md). A deployment's first burst has more than 32 too-late records, oldest first. The guard keeps its watermark only if it also sees traffic that is
eight times as dense. It does not if about an eighth of the events are late, if the stragglers alone are over 2,000, or if the first watermark is too low to release that traffic. It then restarts the job once and acts as plain Flink does,
so a right job can fail with `window-reopened`.

With 7% of events too late and two deployments in each trial, `exposure` fails 1 of 14 trials, where it failed 4. With 20% it fails 4 of 24, as before.

**Why it is open.** Such a burst looks like events that are read again, which a kept watermark would drop. A reopened window is the smaller evil.

**Test.** `FirstRecordsTest`, expected to fail.

# A release that was swapped under running workers failed a right job

Status: fixed in 0.6.0.

Found by a model, testing [the check of a release's jars](unpacked-over-old-release-fails-right-job.md). Another release was put in place before the workers were restarted. Their runners then loaded its Flink host,
confirmed each other's `NoSuchMethodError`, and the example was saved as failed for good.

**Cause.** The jars were checked when the worker started, and a runner opens a host's jars only at its first trial on that host.

**Fix.** A runner's answer is believed only if the release's jars still have the names, inodes, sizes and times that they had at the start. Otherwise it is the machine's trouble: the trials are handed back, with the advice to restart.
Checking when the host is loaded would miss the overlays, which are opened later still.

**Test.** `AlteredReleaseIT.aReleaseThatChangesUnderARunGivesNoMoreVerdicts`.

**Cost.** The attributes of about 210 files are read for each trial. That was not timed. A local run stops if its checkout is built again meanwhile.

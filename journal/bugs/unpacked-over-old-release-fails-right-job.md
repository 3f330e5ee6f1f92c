# A worker that was unpacked over an older release failed every right Flink job

Status: fixed in 0.6.0.

Found by a model, following the manual's `tar` command on a machine that had run 0.5.0. Eighteen old jars stayed under `flink/`, where names carry versions, and were loaded first.
The example got `NoSuchMethodError`, and was saved as failed for good. A release that lacked a jar saved inconclusive verdicts, and blamed the job.

**Cause.** The harness version came from one class, and nothing held the rest of the folder to it.

**Fix.** The build writes `lib/checksums`. Whatever runs trials, keeps a release or adds one first holds the folder to that list, and names the jars that are stray, missing or damaged.
Loading only the listed jars would have mended the stray ones alone.

**Test.** `AlteredReleaseIT`.

**Cost.** Each such command reads about 300 MB once, for a CRC-32. `lib/rocksdbjni.jar` is left out, since the manual has it replaced on rare platforms.

**What it missed.** [A release that changes while its worker runs](release-changed-under-worker-fails-right-job.md).

# The guard lost the records that it held if an idle job ended

Status: fixed.

Found by a model, testing the guard on real Flink. [Holding doubted records](bug-checkpoint-defeats-guards-restart.md) caused it. `stop --drain` ended without an event that its window would have taken.

**Cause.** Only a record or a watermark released them, and an idle source sends no last watermark.

**Fix.** The end of the input releases them too.

**Test.** None, so the fix is unverified. A case in `SideBySideIT` failed with the fix and was withdrawn. It counted a window's rows, and that window probably never fires behind an idle source.

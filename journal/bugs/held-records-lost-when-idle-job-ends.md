# The guard lost the records that it held if an idle job ended

Status: fixed.

Found by a model, testing the guard on real Flink. [Holding doubted records](checkpoint-defeats-guards-restart.md) caused it. `stop --drain` ended without an event that its window would have taken.

**Cause.** Only a record or a watermark released them, and an idle source sends no last watermark.

**Fix.** The end of the input releases them too.

**Test.** `SideBySideIT` drains an idle source while two records are held. It has no window: a first version counted a window's rows and failed with the fix too, since no watermark fires one behind an idle source.

# The guard held old records until the heap was gone

Status: fixed.

**Found by** a model, testing the fixes to the guard on real Flink. A deployment read 12,000 old documents of 128 KiB while a quiet topic held the watermark back. It ran out of a heap of 1 GB at each start.

**Cause.** [A rule for sorted stragglers](sorted-stragglers-refute-sound-watermark.md) held up to 10,000 records in each subtask before it judged them.

**Fix.** The rule is undone. The 33rd record that is too late ends the wait, and at most 1,000 wait in all.

**Cost.** The older bug is open again. The bound is still a count, and not a size.

**Test.** `FirstRecordsTest.noMoreRecordsWaitOnceTooManyAreBehind`.

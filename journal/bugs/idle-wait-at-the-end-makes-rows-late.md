# The wait at a trial's end made held rows late

Status: fixed.

**Found by** the generator, with the habit `combines`: an as-of join, a window, and a processing-time timer. The last window's rows were lost in one seed.

**Cause.** A job with such timers keeps its sources open after the last record, for longer than their idleness. Every task went idle. The final watermark then woke the join's tasks one by one.
The first passed it to the window, whose other channel was still idle, and so the second's rows were late. Only a trial jumps from silence to the end of time.

**A wrong guess.** We first suspected a timer that the end had cut off. The history showed the rows arrive behind the final watermark instead.

**Fix.** A source does not go idle during that wait.

**Dropped.** Waking the sources a moment before they end depends on how long a paused task takes to hear of it.

**Cost.** Traces of such jobs change. Watermarks that are assigned after the source can still go idle then.

**Test.** `GeneratedShapesIT.heldRowsAreNotLateAfterTheWaitForTimers`.

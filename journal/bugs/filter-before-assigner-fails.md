# A job that filtered before its assigner was blamed for going idle

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. It failed `init`'s own draft with `bad-watermark`.

**Cause.** The oracle went by the records that reached the assigner's task.

**Fix.** If anything but a map lies before the assigner in its chain, the host reports what reaches the assigner itself. Under `stages`, if no input
has a `filter`, idleness and staleness are judged by that. A watermark is still never ahead of what the task has read.

**Test.** `JobClocksIT.anAssignerBehindAFilterMayGoIdle`, whose control with too short a timeout fails.

**What else.** A contract that names the filter also says whether dropped events move time, so it keeps the old rule. A chain with two assigners does too. When the repro was rerun, the false `bad-watermark` was gone, but 1 of its 16
trials failed as `window-reopened`. With the edge `early-end` off, all 16 passed. So the likely cause is another one: a source that ends early sends the maximum watermark while the others are idle,
and the guard does not restore that.

**Cost.** Two new kinds of line in an exported history.

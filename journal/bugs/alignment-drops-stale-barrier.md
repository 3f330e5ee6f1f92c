# The toolkit's alignment kept a skipped checkpoint's barrier from some tasks

Status: fixed in 0.6.0.

**Found.** By a review, and [left as reasoned](../alignment-deadlock.md). A model then tried it with a source that skips every third checkpoint, which only a user's own source can do.

**Cause.** A task that met the older barrier first gave it up, and passed it on. A sibling that met the newer first never passed the older on. Their receiver then blocked one
channel until the next checkpoint had come through all, which backpressure can prevent.

**Fix.** A barrier that comes after a newer one is passed on too, once.

**Test.** `AlignedOperatorTest.aBarrierThatOneChannelSkippedIsPassedOnEvenIfANewerOneCameFirst`. The hang itself was not seen: 30 trials of 400,000 events with that source passed before the fix.

**Cost.** None.

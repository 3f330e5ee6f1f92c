# `bugs` and `soak` run several variants of a job in one runner

Status: open.

Found by a model, reading the code. A variant could change the next one's result through a JVM, [as commits once could](one-commit-per-runner.md). No such leak is known, and these commands save no verdict.

**Why it is open.** The fix is `new Slot` in place of `Slot.forVariants`, in `TrialPool`. It was tried once, on busy cores: a soak of `reference` with 8 shapes of 25 trials and two runners took 112 CPU-seconds in place of 61.
That is 8 for each further JVM. `DetectionIT` has about 90 variants, and CI has no room for them.

**Test.** `DetectionIT`, expected to fail.

# `bugs` and `soak` ran several variants of a job in one runner

Status: fixed.

Found by a model, reading the code. A variant could change the next one's result through a JVM, [as commits once could](../one-commit-per-runner.md). No such leak is known, and these commands save no verdict.

**Fix.** `TrialPool` gives each variant new JVMs, as a worker does. Only the generator's sweep, which is no part of the product, still shares them.

**Cost.** Measured once, on busy cores: a soak of `reference` with 8 shapes of 25 trials and two runners took 112 CPU-seconds in place of 61.

**Test.** `DetectionIT.aSoakThatFailsGivesACommandThatReplaysTheFailure` counts the JVMs. It counted one before.

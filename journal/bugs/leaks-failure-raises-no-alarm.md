# A failure that a leak caused was dropped with no alarm

Status: fixed.

Found by a model, reviewing the tests that [confirming findings](../confirming-findings.md) had loosened. A seed failed in every warm runner, and passed in new JVMs. The run passed.

**Cause.** Every witness was clean, so the leak looked like one sick machine, and was outvoted.

**Fix.** While all the warm executions fail and all the clean ones pass, the next witness is warm. If the failure recurs in another runner, the clean pass is the verdict, and the failure is saved beside it with an alarm.
If it recurs only in the same runner, the run is inconclusive, and nothing is saved for that seed.

I first meant to save the pass as soon as the failure recurred. One machine's wrong pass would then have become a verdict, so it still needs its own witness.

**Cost.** Up to three more executions of a disputed seed. A failure that never recurs is [still put down to its machine](sick-machine-is-believed-alone.md).

**Test.** `CleanRecheckTest`: `aFailureThatTheLeakCausesRaisesAnAlarm_andIsNotTheVerdict` and `aFailureThatRecursInTheOnlyWarmRunnerBarsAPass`.

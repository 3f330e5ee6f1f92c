# A sleep moved the system's clock, and not Flink's

Status: fixed.

Found by a model, testing the core. A right job slept for 2% of its time, and set timers by `System.currentTimeMillis()`. Its rows came ten minutes late, and it failed.

**Cause.** That clock added up all the sleeps of all tasks, for the rest of the trial.

**Fix.** A sleep moves its own task's clock ahead, which then waits for the simulator to catch up. `ClockLead` has the rule. `nanoTime` has one lead for all tasks, since a library's static limiter serves them all.

| Option | Why not |
|---|---|
| Add the sleeps to Flink's clock too | Its timers would drift from the oracle's deadlines, and jobs that pass now would fail |
| Forget the sleep when the step ends | The clock would go back |

**Cost.** A job that sleeps and reads a clock has other digests. A task that sleeps for longer than time passes still drifts ahead, as it would fall behind on a cluster.

**Test.** `TaskClocksTest.aSleepHoldsUpItsOwnTask_untilTheSimulatorHasCaughtUp`.

# A job that dropped its periodic timer was only inconclusive

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. All 16 trials under `model` were inconclusive, and the reason blamed the model for never ending.

**Cause.** [A model's periodic timers end where the job's were stopped](periodic-timer.md). This job's had ended by themselves, so nothing stopped the model's.

**Fix.** A model's key gets at most 1,000 timers in a row beyond the horizon. A stage's model stops at the horizon if it is owed a record by then. The missing rows are `lost`.

**Test.** `GentleEndIT.aJobThatDropsItsPeriodicTimerLosesTheModelsRows`.

**Cost.** None.

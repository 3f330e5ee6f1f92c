# Preloaded rules that held event time back passed

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. Broadcast rules with an ordinary strategy and no idleness passed. On Flink the job wrote no row.

**Cause.** Preloaded records kept times that were spread over the span. So their source at once sent a watermark from the end of the trial.

**Fix.** They are stamped, and sent, a span before the first event. The source then holds time back as in production, and [the
standstill](starved-assigner-never-fires.md) is a finding.

**Test.** `NeverWritesIT.preloadedRulesMustNotHoldEventTimeBack`.

**What else.** The run on real Flink was the finder's, and was not repeated.

**Cost.** A seed with a preloaded input has other events than in 0.5.0.

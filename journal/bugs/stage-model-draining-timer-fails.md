# A sorter that releases all that is due fails as a stage

Status: fixed.

**Found by** a model, testing the oracle. Its `onTimer` emitted every held record up to the watermark. It passed under `model`, and as a stage it "emitted a record where its model emits none".

**Cause.** A stage's model fired its timers only up to the time of the job's timer.

**Fix.** If the operator emits and the model has nothing waiting, the model's timers fire one by one, up to the operator's watermark, until it has. A record ahead of the watermark still fails.

**Dropped.** Firing them all at once would run a periodic timer a million times under the final watermark, and turn a wrong job's failure into a doubt.

**Test.** `OtherHabitsIT.aTimerMayReleaseAllThatIsDue`.

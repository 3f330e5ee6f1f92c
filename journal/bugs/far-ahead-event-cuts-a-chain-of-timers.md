# An event that is stamped far ahead failed a right job with a chain of timers

Status: fixed in 0.10.0.

**Found by** a model, timing `checks/team-jobs/shop/couriers.yaml`. The right job failed about one seed in 15 with `wrong-total`, on 0.9.0 too. A courier's last row was `MOVING`, where the model had `OFFLINE`.

**Cause.** Under the final watermark, [a timer past the horizon sets no other](periodic-timer.md). The horizon is a span after the ordinary events, and the edge `far-ahead` stamps one event days later.
The job takes a ping in a timer, and there sets the timer for silence, so that was dropped. The model sets both timers for the event itself, so it lost neither. A missing row would have been inconclusive, but in an upsert it leaves an older row, which is wrong.

**Fix.** Timers may also go on for a span after that event (`Workload.followsFarAheadEvent`). The job's operators, a model and a stage's model all ask the workload, so periodic timers still end alike.

The new test of periodic timers then failed, for a second cause. That event can lift the watermark past the horizon before the final one comes. The job's timers ticked on through the days, and the model's stopped, so 2,169 rows were `wrong-total`.
In a trial with such an event, the job's timers now stop at the horizon under any watermark.

| What lost | Why |
|---|---|
| Move the horizon past that event | Each key's periodic timer would tick through the days between |
| Let a timer that a record has set always set another | A restored timer does not say who set it, and the chain may have three links |

**Tests.** `ShopJobsIT.theTimerOfAnEventThatIsStampedFarAheadMaySetAnother`, whose seeds fail without the fix, and `GentleEndIT.alsoThatOfAnEventWhichIsStampedFarAhead`.

**Left.** By reading: a chain that outlasts the span itself is still cut. If that leaves an upsert's older row, the trial fails where it should be inconclusive. A longer `workload.span` cures it.

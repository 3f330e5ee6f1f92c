# A timer that was half an hour late passed under a model

Status: fixed in 0.6.0.

**Found.** By a model, trying what [the fix for rows that come only at the end](model-passes-silent-job.md) had left.

**How it showed.** A job writes each minute's sum 31 minutes after the minute's start. Its model writes it after one. The rows are equal, and the run passed. Under `window` such a row is a `stalled-result`.

**Cause.** Rows that the model gave in the first half were owed only by the end of the input.

**Fix.** Those that it gave in a timer are now owed two checkpoints after event time has passed them by a sixtieth of the trial, much as a window's are. `DueMarks.deadlineFor` finds that checkpoint.

Two conditions spare right jobs. A row that the model gives at once has no such deadline, since a job may sort its events by a timer first. And the job must have timers of its own
that emit rows and wait longer than those two checkpoints, since a sink may keep a batch for long.

**Test.** `LongTimersIT.aTimerThatIsHalfAnHourLaterThanTheModelsFails`, and `oneThatIsAsLateAsTheModelsPasses`.

**A second round.** A model that read this page asked what it left. Under `stages` the same job passed. Under `model`, so did timers that were 5 seconds or 5 minutes late,
and timers that were rounded up to the hour, since only one checkpoint's rows had a deadline. Checkpoints are too far apart to tell more, so the timers' own times are now compared:

| The job's timers | Check |
|---|---|
| Are all later than the model's by one time, of over a second | `TimerTimes`, under both contracts. It asks for 20 different times, and under `model` looks at the operator whose timers emit first |
| Are later by varying times, under `stages` | `LateTimers` pairs each record with its timer, and allows 15 minutes, or an eighth of the span if that is more |
| The same, under `model` | The rows of four checkpoints have a deadline |

`LateTimersIT` has seven such jobs, which all passed, and right ones that round their timers up to five minutes. [Short delays of other kinds still pass](briefly-held-rows-pass.md).

**Cost.** A job whose own timers emit rows has its model run once more. If they wait longer than two checkpoints, it runs for up to one and a quarter trials beyond that.

# Right rows that are some minutes late pass under a model

Status: fixed in 0.7.0, as [the page on deadlines](../one-deadline.md) tells.

**Found by** a model, mending [late timers](late-timer-passes-model.md). The job's sums fire when the model's do, and a later operator holds each for five minutes of event time.
It passes 20 of 20 trials under `model`. So does a job whose timers are late by varying times, up to ten minutes.

**Cause.** A row's deadline is told by checkpoints, which with the default span allow about 20 minutes. Under `stages`, a timer of the stage itself is allowed 15.

**What was tried.** Timers' times are compared with the model's, which finds a steady delay in the operator whose timers emit first. That is not done for a later operator, since its timers
may emit to an output that the model does not speak of, and a row does not say which timer it came from. A varying delay is what a right job has that rounds its timers up, as Flink's
manual advises, and no contract says how coarse that may be.

**Test.** `HeldRowsTest`, `LateTimersIT`.

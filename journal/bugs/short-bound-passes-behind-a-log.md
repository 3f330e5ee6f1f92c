# A join's bound that was a second short passed behind a recording

Status: fixed.

Found by a model, testing recordings. No recorded pair was near the bound. The run passed, with its values `NOT PROVED`.

**Cause.** The job failed a scene and its [generated twin](nothing-is-aimed-behind-a-log.md). But a right job that needs a header does so too, and a failure counts only if a control passes.
Every control had the recording's span, in which ordinary events lie on both sides of the bound. So the controls failed as well, in 5 of 8 seeds of a window's join.
In a SQL join, the twin had a sparse input that went idle. It was inconclusive in the seed that was traced, no control ran, and 5 of 5 trials passed.

**Fix.** If a scene has failed and nothing else has decided, `GeneratedTwin` plays scenes of a 16th, a 256th and a 4,096th of the span. If one passes with rows, the job lacks nothing that only real records have, and the trial is inconclusive.

The first attempt shortened the twin's own controls. It mended the window's join and not the SQL one. It would also have held a failure by late events against a job whose recording has none.

**Limit.** A job that cannot run on generated events at all passes with no values proved, as the result says.

**Test.** `ValuesBehindLogsIT.aJoinsBoundThatIsASecondShortKeepsEachTrialFromPassing`.

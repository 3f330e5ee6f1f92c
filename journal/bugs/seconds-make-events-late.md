# A version in seconds made events late, though the spec said that none is

Status: fixed in 0.6.0.

**Found by** a model, reading the generator. With one version in seconds, one in milliseconds and a disorder of 200 ms, a right SQL job
with an `OVER` window was inconclusive in 4 of 4 trials, since events came behind the watermark.

**Cause.** Rounding a time down was paid for out of the disorder, and a disorder of under a second cannot pay for it.

**Fix.** If nothing may be late and the disorder is too short, all versions' times are rounded alike, which keeps their order.

**Test.** `CoarseTimesTest.roundingMakesNoEventLate` failed before the fix. `millisecondsStayWhereTheyCan` fails if it is applied to
every input.

**Cost and limits.** Such an input has no milliseconds, so a job that cuts them off is caught only with a longer disorder or with late
events.

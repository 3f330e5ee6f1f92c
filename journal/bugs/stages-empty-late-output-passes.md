# Under stages, an empty late output did not bar a pass

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A job that dropped its too-late trades passed when no trial had one. Under `window` the
run was inconclusive.

**Cause.** The gap was required only for the late output of `contract.window`.

**Fix.** `LateGaps.sendersOf` gives the inputs whose too-late events belong in an output, under either contract. A roll-up's late
output is listed and not required, since a right job may never fill it.

**Test.** `ResultGapsTest.aStagesLateOutputMustGetARowIfAnyEventIsMeantToBeTooLate`.

**Cost.** None.

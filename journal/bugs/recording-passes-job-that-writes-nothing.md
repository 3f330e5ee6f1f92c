# On a recording, a job that dropped every record passed

Status: fixed.

Found by a model, testing recorded inputs and chains. A script tested for `'buy'` where 5,000 records had `'BUY'`. The run said "proved: nothing", and exited with 0.

**Cause.** A mended job may rightly write nothing for an incident, and that excuse was given to every recording.

**Fix.** Over 100 records, each output of results owes a row, as on generated events. With fewer, some checked output does. A case owes none.

**Cost.** A right job is inconclusive if a long recording never reaches one of its outputs. An incident for which nothing is due must be kept as a case.

**Test.** `TrialScopeTest.aRecordingMustGiveSomeRowAndTrafficMustGiveResults`.

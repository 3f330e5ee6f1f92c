# A job that gives up at its eleventh failure passed

Status: fixed.

**Found by** a model, testing the core. Flink never resets the count of `fixed-delay`, so production uses it up.

**Cause.** The hazard counted as exercised for any limit, but a trial has about two failures.

**Fix.** Such a run is inconclusive, and names both cures. Planning as many crashes as the limit would fail the job in the end, at a cost that grows with it, and show nothing more.

**Test.** `RecoveriesTest.aRestartLimitThatNoTrialReachesIsOwed`.

# A failed run turned green when the size that had failed expired

Status: fixed.

Found by a model, testing the cluster and the operator's tools. A run failed through another size's failure. That size expired first, and the same run then said "pass".

**Cause.** A submit renewed the failed commits of its build, but a tick renewed only the commit at work. So the two aged apart for as long as the run was open.

**Fix.** Submits, ticks and deployments share one way to renew, which takes those commits along.

**Test.** `RevisionsTest.aFailedSizeIsKeptAsLongAsARunThatItFails`.

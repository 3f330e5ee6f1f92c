# A long run expires as it ends

Status: fixed.

**Found by** a model, testing the operator's tools. A soak waited for longer than the retention, found a bug, and was deleted at the next tick.

**Cause.** Age counted from the run's acceptance.

**Fix.** Each tick renews the commits that have an active run. That covers every way for a run to end, where a call at each ending could miss one.

**Cost.** One write a minute for each running commit.

**Test.** `DeploymentsTest.aLongRunIsKeptForTheRetentionAfterItsEnd`.

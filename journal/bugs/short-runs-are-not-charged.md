# Very short runs were charged to no team

Status: fixed.

Found by a model, testing the cluster's answers to its clients. Of two equal teams, one whose runs each ended within a second kept three quarters of a fleet of stubs.

**Cause.** The cores in each worker's last heartbeat were booked to the commit's open runs, and so to nobody once those had ended.

**Fix.** They are booked to the team of the commit's last run, for as long as a heartbeat shows them.

**Test.** `FairShareTest.runsThatEndBetweenTwoHeartbeatsAreChargedToo`.

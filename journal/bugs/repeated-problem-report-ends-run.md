# A hand-back that was reported twice counted twice

Status: fixed in 0.6.0.

Found by a model, testing the core with a **stub** worker. A report is sent again if its reply is lost. The second time in a row ends an only worker's run, so one hand-back did.

**Fix.** A hand-back counts only if the worker has had a trial of that run since its last.

**A wrong idea.** Counting it only while the worker holds such a trial would have been simpler. But its next request for work can overtake the report, and then no hand-back would count.

**Test.** `SickWorkersTest.aHandBackThatIsReportedAgainCountsOnce`.

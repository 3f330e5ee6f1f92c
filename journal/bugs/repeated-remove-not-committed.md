# A repeated removal was confirmed before it was committed

Status: fixed in 0.6.0.

**Found by** a model, testing the suspects that earlier testers had left. A cut-off leader answered 200, and the next leader undid
the removal.

**Cause.** A repeat was judged by the newest membership in the leader's own log. So was a repeated addition.

**Fix.** Additions, removals and replacements ask `settledMembers`, which passes a read barrier and answers 503 while the newest
membership is joint or not committed.

**Test.** `JointMembershipTest.aChangeThatIsNotCommittedIsNotGivenAsTheMembers` covers the log's side. Only the script that found
it covers the way through the HTTP API.

**Cost.** One more entry in the log for each such request.

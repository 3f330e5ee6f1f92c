# A leader behind a slow link keeps the lead

Status: fixed.

**Found by** a model, testing the cluster's answers to its clients. With the leader's uplink at 30 kB/s, one entry of 2 MB stopped all saving, beside a sound majority.

**Cause.** Heartbeats have a connection of their own, so that a long transfer does not look like a death. Nothing looked at whether entries were committed.

**Fix.** `CommitWatch` times the log's last entry until its commit. After 2.5 s the leader steps down, if a majority without it is up and recovered. They elect one of themselves, and the entry is dropped and sent again by its caller.

Watching for a commit index that stands still would miss one that crawls. With a fixed limit, a group whose links are all slow would never commit a large entry. So a node doubles its patience each time that it gives way, until five minutes have passed without.

That was not enough. With every sync slowed to 2 s, five nodes passed the lead round for a minute. The time now counts from the leader's own sync, and the others get as long again.

**Cost.** A stall of most followers' disks for over 2.5 s can now cost an election too. Of three members with one down, a slow leader stays, since the other cannot be elected without it.

**Test.** `HandoverTest.aLeaderWhoseHeartbeatsGetThroughButNotItsEntriesGivesWay` and `aLeaderThatHasGivenWayIsMorePatientUntilItHasHadCalm`.

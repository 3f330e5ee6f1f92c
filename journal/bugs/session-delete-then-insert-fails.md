# A session that was deleted and inserted again counted as lost

Status: fixed in 0.6.0.

Found by a model, testing the JDBC sinks.

**How it showed.** A sink deleted all rows within a session's bounds and inserted the session, in one transaction. It failed 12 of 12 trials, once a session was written twice with the same bounds.

**Cause.** A table's record key is the row's number, so the inserted row had another. The deleted one was excused only by a larger session.

**Fix.** Only a session's last write can be gone. An equal session under any key would not do: a job that deletes the newer row and keeps the older must still fail.

**Test.** `MergedSessionsTest.aSessionMayBeDeletedAndThenInsertedAsANewRow`, with two wrong twins.

# A new coordinator put retention back to 90 days

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools.

**How it showed.** A replacement's file said 90, and once it led, that ruled. With 365 days set, older commits would go for good.

**Cause.** The file got the constant, and each tick used the leader's own value.

**Fix.** The newcomer takes the [leader's settings](replace-revives-revoked-token.md). The state also records the retention (`retain-1`). A longer one
holds at once, and a shorter one only when every member's file has it. A restored cluster keeps its backup's while its own files have the default.

**Test.** `PolicyTest`, and the find's script. No test has members whose files differ.

**Cost.** Shortening waits while a member is down. Backups from before 0.6.0 record no retention, so it must be set before the first start.

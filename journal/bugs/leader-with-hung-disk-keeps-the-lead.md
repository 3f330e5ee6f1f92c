# A leader whose disk hangs keeps the lead for 20 s

Status: fixed.

Found by a model, checking a record of clients. A preloaded library made one node's writes hang. Nothing was saved beside two sound followers, until the leader's watchdog stopped it.

**Cause.** [`CommitWatch`](leader-behind-slow-link-keeps-the-lead.md) counted from the leader's own sync, lest a group of slow disks pass the lead round. That sync never ended.

**Fix.** It also counts from when a majority without the leader has synced the entry. Saving resumed after 4.3 s, and after 21.5 s before; one run each, on three busy cores.

**Cost.** A leader whose disk lags the others' by 2.5 s costs an election. If only the state's volume hangs, and the log has another, the watchdog's minute still applies.

**Test.** `HandoverTest.aLeaderWhoseOwnDiskHangsGivesWay`.

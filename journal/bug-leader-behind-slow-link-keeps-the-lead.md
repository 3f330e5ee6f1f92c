# A leader behind a slow link keeps the lead

Status: open.

**Found by** a model, testing the cluster's answers to its clients.

**Kind:** hang.

**Promise:** saving resumes within 5 s of a leader's falling sick.

**Expected:** if one coordinator's uplink all but fails, the two sound ones go on saving, whichever of the three leads.

**What happens:** with the leader's uplink at 30 kB/s for each connection, its heartbeats get through and a large entry (a commit whose spec and files are 2 MB) never
does. Nothing is saved or read for as long as the link is slow. All three say that they are ready, and the leader keeps the lead. The same fault on a follower costs
nothing.

**Cause:** LogReplicator sends heartbeats on a link of their own, and their answers keep the leader in office. An append slower than SLOWEST_BYTES_PER_MILLISECOND times
out, and the same batch is sent again. Neither LogWatchdog nor Handover looks at a commit index that stands still behind the log.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run history/leader-behind-slow-link-keeps-the-lead` shows it on the packaged product.

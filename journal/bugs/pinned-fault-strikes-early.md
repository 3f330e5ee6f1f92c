# A restart that was pinned to a checkpoint struck at the job's start

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** `{kind: kill, checkpoint: 10, role: source}` struck the window at 141 ms. A pinned upgrade struck before there was any state, so a release that cannot restore passed.

**Cause.** A restart that is due by the clock may fall inside a store call. That path looked only at the time and the subtask, and a pin with no `at` is due at once.

**Fix.** It also waits for the fault's checkpoint, and a pin that a user wrote for its role.

**Test.** `PinnedFaultsTest`.

**Also.** `NoWindowIT` pinned such a kill to get a restore with state, and got one only from the search. `checkpoint: 3` means that three have begun, and in one seed none had completed. It now pins the kill in the commit gap.

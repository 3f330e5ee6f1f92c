# No kill cuts a sink's own commit of a file in two

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** false pass.

**Promises:** "Check and commit in one step", else duplicate; "a crash at in-commit". An exactly-once sink of the job's own commits in two steps: it appends the batch to
a visible file, and then writes a marker by which a restore skips it. A kill or a full disk between the two repeats the batch. Real shows that on a real disk.

**Expected:** FAIL with duplicate, as the same mistake gets on StoreClient.

**Happens:** PASS in every trial, with "proved duplicates".

**Cause:** SinkDisk's calls are no TaskHost.remoteCall, so no kill falls between two of them. And SystemOutages begins the disk's outage at an action's first call, so no
later one is the first to fail.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/own-file-commit-is-never-cut` shows it on the packaged product.

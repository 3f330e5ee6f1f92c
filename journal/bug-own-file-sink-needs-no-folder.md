# A sink can write into a folder that does not exist

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** false pass, and false fail. no-folder: a sink of the job's own makes its base folder, and writes into base/checkpoint=N/ without making that. On a real disk
every write throws NoSuchFileException, so no row is ever written.

**Expected:** FAIL with crash-loop.

**Happens:** PASS in every trial. checks-volume: a right sink checks that its volume /data is there, and then makes /data/copies.

**Expected:** PASS, or inconclusive with the reason.

**Happens:** every trial fails with crash-loop.

**Cause:** SinkDisk.open and move never ask for the parent (Cursor makes it), while SinkDisk.isFolder knows only folders that the sink made.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/own-file-sink-needs-no-folder` shows it on the packaged product.

# After a restore, a lost run's id is given to another

Status: open.

**Found by** a model, testing the operator's tools.

**Kind:** false pass.

**Promises:** `status` gives that run's verdict, a run never goes back. After a backup, a detached run of 12 trials gets the id r3-xxxxxx, and fails. The cluster is lost,
and the backup is restored, so that run is rightly gone. The next commit leaves the job unchanged, and is gated with fewer trials.

**Expected:** `status --run r3-xxxxxx --wait` says that there is no such run (exit 3), as in the control.

**Happens:** the next commit's run has that very id, so the same command now prints PASS and exits 0.

**Cause:** Plan.id is the run's number and six characters of the stored commit, "to keep an id from another cluster from finding some other run". A restore sets
Counters.runs back, and since Sharing all labels of one content have one stored commit.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run operator/restore-gives-lost-run-id-to-another` shows it on the packaged product.

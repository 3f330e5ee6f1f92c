# A run of rechecks gets no share of the fleet

Status: open.

**Found by** a model, testing the cluster's answers to its clients.

**Kind:** promise (a run starves).

**Expected:** teams that both have work share the fleet by weight, whatever their runs are.

**What happens:** team `audit` runs a commit that has passed once more, with `--set run.recheck=1`, to look for nondeterminism. All its verdicts are reused, so the run
consists of rechecks. While any other run has new seeds, this one gets a few percent of the fleet, though its team has 10/11 of the weight and it is the far smaller run.
No fault is needed.

**Cause:** RunQueue.isHungry and drained count only fresh seeds. So Division gives no share to a team whose work is rechecks, however many, and LeasePlanner.fill gives a
worker just one of them behind each full backlog.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run history/rechecks-get-no-share` shows it on the packaged product.

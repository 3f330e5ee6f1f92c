# Very short runs are charged to no team

Status: open.

**Found by** a model, testing the cluster's answers to its clients.

**Kind:** promise.

**Promises:** shares go by weight, whatever the runs' number or cost, a small run's time is repaid.

**Expected:** of two equal teams, one with a long queue of small runs gets half of the fleet, once its credit is used up.

**What happens:** if each of its runs ends within about a second, it keeps three quarters, for as long as it has runs. The same trials in one run get half. The workers
here are stubs that speak the HTTP API, with a heartbeat each second.

**Cause:** ActiveRuns.charge books the cores of each worker's last heartbeat to the teams of the commit's ACTIVE runs. If the run has ended since that heartbeat, they are
booked to nobody.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run history/short-runs-are-not-charged` shows it on the packaged product.

# A bound under a minute may never be reached

Status: open.

**Found by** a model, testing as a newcomer.

**Kind:** false pass.

**Expected:** an interval join of 30 s, where the contract has 50 s, fails, or the run is inconclusive since no pair lay between the two.

**Happens:** on a sparse input it passes, and the bound is not listed as not checked. On a dense input the same job fails.

**Cause:** the constructor of Durations drops each length below TimerLengths.SHORTEST_MILLIS.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run newcomer/short-bound-never-owed` shows it on the packaged product.

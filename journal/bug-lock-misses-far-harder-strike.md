# With `--known`, a rare listed problem may grow far worse

Status: open.

**Found by** a model, testing the fixes to the gate.

**Kind:** false pass.

**Promise:** docs/cli.md (the lock notes how hard a problem strikes, and "a clear rise gives 1"). A listed bug spoils one total in 100 after a third restart. A commit
makes it spoil every total then.

**Expected:** 1, WORSE.

**Happens:** 4.

**Cause:** Extent.growthIn only counts the trials above 1.25 x most, and asks for p < 1e-4. With 7 or fewer struck trials in each run, no rise of any size reaches that.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run gate-fixes/lock-misses-far-harder-strike` shows it on the packaged product.

# Rows that are minutes late pass if timers are rounded to seconds

Status: open.

**Found by** a model, testing the fixes to trials.

**Kind:** false pass. A gap in 06c328d8 (bug-held-rows-pass); 0.7.0 has it too.

**Promise:** docs/checks.md: a job "may round its timers up by as much as five minutes, but may not delay all rows alike"

**Job:** must publish each payment after 15 minutes, as its model does. It waits 19, and rounds its timers up to 2 s.

**Expected:** FAIL with stalled-result: a grid of 2 s explains 2 s of the 4 minutes.

**Happens:** PASS, with "lateness" proved.

**Cause:** ledger/Timers.unroundedAfter takes any stepMillis() over one second for rounding, however long the wait. WindowTimers.closesLate has the right test: the wait
must be shorter than the step.

**Controls:** 15 minutes on that grid passes, and 19 minutes on a grid of 1 s fails.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run trial-fixes/coalesced-hold-passes` shows it on the packaged product.

# With `--known`, another size's unfinished trials are excused

Status: open.

**Found by** a model, testing the fixes to the gate.

**Kind:** false pass.

**Promises:** docs/cli.md (every trial must finish; a failure counts at all sizes). Duplicates are listed. At the size "nightly" the job also calls System.exit, and that
gate gives 1, OPEN. The same commit at the size "pr" is too short to reach the exit.

**Expected:** 1, as the list cannot excuse the nightly run's failed trials, which count against this one.

**Happens:** 4, and they are counted as known.

**Cause:** KnownOption.examine takes Sightings.unfinished only of its own run ("own && ..."), and no other run's doubt.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run gate-fixes/listed-problem-hides-crash-in-other-run` shows it on the packaged product.

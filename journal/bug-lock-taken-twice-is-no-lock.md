# A static under a lock that is taken twice is called racy

Status: open.

Found by a model, testing the fixes to trials.

**Cause.** [Ending each hold at its release](bug-use-between-two-locked-blocks-passes.md) caused it. `LockedMethod` ends the outer hold at the inner `unlock()`.

**Why it is open.** No fix has been finished yet.

**Test.** `checks/open-bugs/run statics/lock-taken-twice-is-no-lock`, whose header has the details.

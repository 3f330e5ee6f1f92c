# A harmless change to a decoder makes the guard reopen windows, and fails the upgrade

Status: open.

Found by a model, testing the fixes to the guard.

**Cause.** [The digest of decoders](bug-guard-misses-shift-outside-the-assigner.md) caused it. `Slice.hasEffect` counts any library call whose result is dropped.

**Why it is open.** No fix has been finished yet.

**Test.** `checks/open-bugs/run guard/ordinary-commit-fails-guarded-upgrade`, whose header has the details.

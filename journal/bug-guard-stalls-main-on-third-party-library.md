# The guard keeps a job from starting if its decoder calls a large library, such as fastjson2

Status: open.

Found by a model, testing the fixes to the guard.

**Cause.** [The digest of decoders](bug-guard-misses-shift-outside-the-assigner.md) caused it. `Slice.grow` reads every unlisted library, with no bound.

**Why it is open.** No fix has been finished yet.

**Test.** `checks/open-bugs/run guard/guard-stalls-main-on-third-party-library`, whose header has the details.

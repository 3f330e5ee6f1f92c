# A job passed whose rows depended on a static flag of another file

Status: fixed.

Found by a model, testing [the excuse for warn-once flags](warn-once-flag-is-called-racy.md). One operator set a public `AtomicBoolean`, and another's rows depended on it. On a second task manager they would be wrong.

**Cause.** `WarningFlags` read only the flag's own source file. There it was only set, so nothing seemed to depend on it.

**Fix.** The flag must be private, so that all its uses are read.

**Cost.** A warn-once flag that is not private makes the job inconclusive.

**Test.** `StaticIdiomsTest`: `RacyFlagThatOthersSee`.

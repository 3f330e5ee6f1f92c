# A bare `confirm` accepted a tolerance for floats

Status: fixed.

**Found by** a model, testing the core. A job cut a price to a float. `init` saw that float, drafted `tolerance: 2e-7`, and after `confirm` the job passed with no edit.

**Cause.** [That line](double-cut-to-float-passes.md) had the plain mark, though it checks less.

**Fix.** It is marked `CONFIRM BY HAND`, like every other tolerance.

**Cost.** One more edit in such a draft.

**Test.** `DraftedLinesTest`.

# A job with a float failed its own draft

Status: fixed.

**Found by** a model, trying right jobs. A late row had 872.5103 for 872.510294612681. 0.7.0 compared no copies there.

**Cause.** A spec has no type for a float, and copied columns are now compared though nobody has listed them. `init` also took that failure for a sign that the window needs `rows: any`.

**Fix.** `init` drafts a `tolerance` for it. At first any such column could be a float, which [let a wrong job pass](double-cut-to-float-passes.md). `init` no longer weakens a window for a wrong value.

**A sibling.** The same report had a job that masks a field, which has [its own page](draft-fails-job-that-maps-before-window.md).

**Test.** `CopiedColumnsTest.aCopiedDoubleMayHavePassedThroughAFloat_onlyWithATolerance`.

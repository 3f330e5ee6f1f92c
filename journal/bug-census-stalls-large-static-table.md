# A job that reads a static map of a million objects nearly hangs

Status: open.

Found by a model, testing the fixes to trials.

**Cause.** [Reading whole tables](bug-races-beyond-the-sample.md) caused it, probably in `Census.consider`.

**Why it is open.** No fix has been finished yet.

**Test.** `checks/open-bugs/run statics/census-stalls-large-static-table`, whose header has the details.

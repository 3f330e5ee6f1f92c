# A float in the input spoilt the draft

Status: fixed.

**Found by** a model, trying right jobs against their drafts. The job's record had a float, and it put a text into upper case. Its draft was refused, or fell back to `compare`. No release had this.

**Cause.** Two fixes met: [one](double-cut-to-float-passes.md) drafts a `tolerance` on every output if an input has a float, and [one](draft-fails-job-that-maps-before-window.md) ignores the fields of a changed copy. The spec's reader refuses a tolerance where no float is compared. The same held for the copy of a second input that has no float.

**Fix.** `init` asks the reader about each tolerance, and leaves out those that it refuses.

**Cost.** The draft is read once more for each.

**Test.** `TolerancesTest`.

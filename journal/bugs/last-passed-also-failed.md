# A commit whose gate had failed was taken for the last release

Status: fixed in 0.6.0.

Found by a model, following up a suspicion. Its short run had passed, and its bug then failed the commit that mended it.

**Cause.** The newest passing run decided.

**Fix.** Runs are grouped by commit, in the order of their first runs, and a commit with any failure is passed over.

**Test.** `GatedTest`. It fails with the fix taken out.

**Cost and limits.** None.

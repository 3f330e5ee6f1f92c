# A job that hashes a very large immutable set for each record nearly hangs

Status: open.

Found by a model, testing the fixes to trials.

**Cause.** [Walking large collections](bug-large-collections-hash-apart.md) caused it, probably in `CollectionHashes`.

**Why it is open.** No fix has been finished yet.

**Test.** `checks/open-bugs/run statics/kept-hash-is-walked-for-each-record`, whose header has the details.

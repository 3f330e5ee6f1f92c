# A rebuild passes at one size, though its commit failed at another

Status: fixed.

Found by a model, checking a record of clients. `3f2a` failed at `--size nightly`. It was built again with another `Build-Time`, and passed at `--size pr`.

**Cause.** [A build](../failures-belong-to-a-build.md) is named by its jars' digests, which include the stamps. The leader knew a rebuild only under the very same label.

**Fix.** The leader compares a submit's own jars with those of the revision's other sizes. It joins each build that differs only in stamps that the job does not seem to read, whichever came first.

**Option that lost.** Joining by the revision's name alone would fail mended code that is gated under the same name.

**Cost.** One comparison of jars for each other build of the revision. Two first submits that are checked at the same moment do not see each other until one is repeated.

**Test.** `JarIntakeTest.aFailureCountsForARebuildAtAnotherSizeAndNotForMendedCode`.

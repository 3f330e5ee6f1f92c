# A rebuild that failed passes under a new label

Status: fixed.

Found by a model, testing the fixes to the cluster. `3f2a` failed at `--size nightly`, and so did its rebuild. The rebuild's jar then passed under another label at `--size pr`.

**Cause.** The leader put the first build's jars in the rebuild's place before it [joined the builds](bug-rebuild-hides-failure-at-other-size.md), so the rebuild's digests were never noted.

**Fix.** The jars as they were sent are joined too.

**Cost.** One more comparison, and one row, for each rebuild. [A join that comes too early](bug-builds-stay-joined-after-stamp-is-read.md) can now also happen at one size.

**Test.** `JarIntakeTest.aRebuildThatFailedOnTheFirstJarFailsUnderANewLabel`.
